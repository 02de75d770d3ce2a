#!/usr/bin/env python3
"""An FTP server's refusal has a wrong checksum, so it waits for a better copy. Its alert comes 5 s later, where 2 s are promised.
The alert's own timestamp shows it, and no cluster can raise it sooner. With `control`, the checksum is right."""

import datetime
import struct

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, ftp, pcap
from lib.frames import frame


def with_checksum(f):
    covered = f[26:34] + struct.pack(">HH", 6, len(f) - 34) + f[34:] + bytes(len(f) % 2)
    return f[:50] + struct.pack(">H", -int.from_bytes(covered) % 0xFFFF) + f[52:]


def body():
    open(T + "/refusal.seine", "w").write("rule refusal {\n param window = 1m\n on login_failed { alert client }\n}\n")
    *before, (refused_at, refusal), _ = ftp(T0, "10.1.0.1", 40000, b"alice", b"secret")
    refusal = with_checksum(refusal)
    if not CONTROL:
        refusal = refusal.replace(b"incorrect", b"Incorrect")
    session = [(t, with_checksum(f)) for t, f in before] + [(refused_at, refusal)]
    others = [(T0 + 1 + i / 10, frame("10.9.0.1", "10.9.0.2", 1, 2, 16)) for i in range(100)]
    (alert,) = detect("-r", pcap("ftp.pcap", session + others), "--rules", T + "/refusal.seine")
    delay = datetime.datetime.fromisoformat(alert["timestamp"]).timestamp() - refused_at
    return delay > 2 and f"the alert is dated {delay:.1f} s after the refusal"


main(body)
