#!/usr/bin/env python3
r"""A pattern such as "\xffSMB" compiles and never matches: each byte over 0x7f becomes U+FFFD in silence.

With `set`, the pattern is a param, given as --set 'smb1.start=\xffSMB\x72'. In `control` it is a raw text, r"\xffSMB".
"""

import sys

from lib.base import CONTROL, S, T, main, sh
from lib.clients import T0, pcap
from lib.frames import frame


def body():
    talk = [(2, 1, b""), (16, 2, b""), (24, 2, b"\0\0\0\x2f\xffSMB\x72\0\0\0")]
    sent = [
        (T0 + i / 100, frame("10.0.0.1", "10.0.0.2", 4000, 445, f, seq, 1, b)) for i, (f, seq, b) in enumerate(talk)
    ]
    is_set = "set" in sys.argv and not CONTROL
    start = r'r"\xffSMB"' if CONTROL or is_set else r'"\xffSMB"'
    open(T + "/r.seine", "w").write(
        f"rule smb1 {{ param start = {start} on stream start port 445 {{ alert client }} }}"
    )
    flags = ["--set", r"smb1.start=\xffSMB\x72"] * is_set
    r = sh(S, "detect", "-r", pcap("a.pcap", sent), "--rules", T + "/r.seine", *flags)
    return r.returncode != 2 and not r.stdout and f"exit {r.returncode} and no alert: {r.stderr}"


main(body)
