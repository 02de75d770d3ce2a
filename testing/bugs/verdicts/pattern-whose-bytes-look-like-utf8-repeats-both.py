#!/usr/bin/env python3
r"""In the pattern "\xcc\x90{4}" the count applies to both bytes, since they happen to be UTF-8. So CC 90 90 90 90 does not match.

In `control` the first byte is \xff, and the count applies to the second alone, as it does in a raw text.
"""

from lib.base import CONTROL, S, T, main, sh
from lib.clients import T0, pcap
from lib.frames import frame


def body():
    first = 0xFF if CONTROL else 0xCC
    talk = [(2, 1, b""), (16, 2, b""), (24, 2, bytes([first]) + b"\x90" * 4)]
    sent = [(T0 + i / 100, frame("10.0.0.1", "10.0.0.2", 4000, 445, f, s, 1, b)) for i, (f, s, b) in enumerate(talk)]
    open(T + "/r.seine", "w").write(rf'rule sled {{ on stream "\x{first:x}\x90{{4}}" port 445 {{ alert client }} }}')
    r = sh(S, "detect", "-r", pcap("a.pcap", sent), "--rules", T + "/r.seine")
    return r.returncode != 2 and not r.stdout and f"exit {r.returncode} and no alert: {r.stderr}"


main(body)
