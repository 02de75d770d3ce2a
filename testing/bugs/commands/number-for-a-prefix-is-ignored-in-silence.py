#!/usr/bin/env python3
"""A param is set for a named prefix, and `seine rules show` lists that value. Where a rule uses the param in a list, in `.prefix()` or as a pattern's port,
the value is ignored with no error, and the client's alerts are missed. In `control` the param is set for all addresses."""

from lib.base import CONTROL, S, T, main, must, sh
from lib.clients import T0, pcap
from lib.frames import udp
from lib.local import meta, parse

RULES = {
    "plain": "on packet { if server_port == number { alert client } }",
    "listed": "on packet { if server_port in [number, 1] { alert client } }",
    "grouped": "on packet { if client.prefix(number, 64) == server.prefix(24, 64) { alert client } }",
    "pattern": 'on datagram "x" port number { alert client }',
}


def body():
    capture = pcap("tap.pcap", [(T0 + n, udp("10.0.0.1", "10.0.0.2", 40000, 24, b"x")) for n in range(2)])
    setting, ignored = "mine.number=24" if CONTROL else "mine.number@10.0.0.0/8=24", []
    for name, handler in RULES.items():
        open(T + "/mine.seine", "w").write(f"rule mine {{ param number = 16 {handler} }}")
        r = sh(S, "detect", "--rules", T + "/mine.seine", "--set", setting, "-r", capture)
        is_refused = r.returncode == 2
        if not is_refused and [meta(a, "subject") for a in parse(must(r).stdout)] != ["10.0.0.1"]:
            ignored.append(name)
    assert "plain" not in ignored
    return ignored and f"the setting is taken and has no effect in {ignored}"


main(body)
