#!/usr/bin/env python3
"""One byte far beyond the window, which the server drops, hides the rest of a stream from patterns, and raises no `overlap_conflict`.

After 5 s the hole before it becomes a gap, and all real bytes then pass for old ones, though the server acknowledges them.
With `synack`, there is no junk: the server answers a repeated SYN with another number, as with SYN cookies, and the client gets only
the second answer. The server's bytes are then never read. In `control` neither happens.
"""

import sys

from lib.base import CONTROL, S, T, main, sh
from lib.clients import T0, pcap
from lib.frames import frame, udp

RULES = """rule shell { on stream "uid=0" port 4444 { alert client, from_client } }
rule conflict { on overlap_conflict { alert client } }"""


def body():
    def step(t, is_client, *rest):
        ends = ("10.0.0.1", "10.0.0.2", 40000, 4444) if is_client else ("10.0.0.2", "10.0.0.1", 4444, 40000)
        return T0 + t, frame(*ends, *rest)

    is_synack = "synack" in sys.argv
    sent = [step(1, True, 2, 100), step(1.1, False, 18, 500, 101), step(1.2, True, 16, 101, 501)]
    if not CONTROL and is_synack:
        sent += [step(0, True, 2, 100), step(0.1, False, 18, 900_000_000, 101)]
    elif not CONTROL:
        sent += [step(1.3, True, 24, 100_000_000, 501, b"x"), step(1.4, False, 16, 501, 101)]
    sent += [step(8, True, 24, 101, 501, b"echo uid=0\n"), step(8.1, False, 24, 501, 112, b"uid=0\n")]
    sent += [step(8.2, True, 16, 112, 507), (T0 + 30, udp("10.0.0.3", "10.0.0.4", 4000, 9))]
    open(T + "/r.seine", "w").write(RULES)
    r = sh(S, "detect", "-r", pcap("a.pcap", sorted(sent)), "--rules", T + "/r.seine")
    assert r.returncode == 0, r.stderr
    return r.stdout.count("\n") < 2 and f"each direction holds the pattern, but: {r.stderr}"


main(body)
