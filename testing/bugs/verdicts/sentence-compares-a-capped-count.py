#!/usr/bin/env python3
"""A comparison in `saying if` or in evidence is left out of what a table keeps, so it is false though the count has passed it.

In `control` the handler makes the same comparison too.
"""

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, pcap
from lib.frames import udp
from lib.local import meta

RULE = """rule busy {
    param window = 10s
    table sent[addr]: counter within 1m
    on packet {
        sent[client].add()
        if sent[client].count >= 3 %s { alert client saying if sent[client].count >= 10 { "heavy" } else { "light" } }
    }
}"""


def body():
    open(T + "/r.seine", "w").write(RULE % ("or sent[client].count >= 10" * CONTROL))
    path = pcap("a.pcap", [(T0 + n / 2, udp("10.0.0.1", "10.0.0.2", 4000, 9)) for n in range(30)])
    said = [meta(a, "summary") for a in detect("-r", path, "--rules", T + "/r.seine")]
    assert len(said) == 2, said
    return said[1] != "heavy" and f"the 21st packet is called {said[1]}"


main(body)
