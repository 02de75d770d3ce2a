#!/usr/bin/env python3
"""A ring is rotated amid 30 refused logins, and its last file is short and ends within a second of the start of the one before.
Two frames in a row of that earlier file are stamped two hours and one hour ahead. Both are refused, but they have the files read in reverse,
so the replies come before the passwords and the guesser is not named. In `control` only one stamp is wild."""

from lib.base import CONTROL, T, main
from lib.clients import T0, counting_rule, ftp, ingest, pcap, saved, scan, up


def body():
    up(*counting_rule())
    logins = [ftp(T0 + n / 100, "10.5.5.5", 4000 + n, b"root", b"guess%d" % n) for n in range(30)]
    first = sorted(frame for login in logins for frame in login[:7])
    first[100:100] = scan(T0 + 7200, 9000, 1) + ([] if CONTROL else scan(T0 + 3600, 9001, 1))
    pcap("ring/1.pcap", first)
    pcap("ring/2.pcap", sorted((t + 0.4, frame) for login in logins for t, frame in login[7:]))
    ingest("-r", T + "/ring", "--wait")
    return not saved("--rule", "refusals") and "the guesser is not named"


main(body)
