#!/usr/bin/env python3
"""A connection that passes another tap for one login, and comes back, hides its next logins from the cluster alone (C1, C18, C19).

The other tap sees the refusal that makes workers read on. The first tap knows the flow as Redis, but takes its stretch for
over, and ships nothing of `+PONG`. The workers have a hole there. First seen with redis-server 8.8 and redis-cli, whose bytes
these are. In `control` the route moves and stays.
"""

from lib.base import CONTROL, main
from lib.clients import T0, detect, ingest, pcap, saved, up
from lib.frames import frame
from lib.local import key

REFUSAL = b"-WRONGPASS invalid username-password pair or user is disabled.\r\n"


def command(*words):
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


def body():
    east, west, seq = [], [], {True: 100, False: 500}

    def send(tap, is_client, flags, data=b""):
        ends = ("10.1.1.1", "10.9.9.9", 40000, 6379) if is_client else ("10.9.9.9", "10.1.1.1", 6379, 40000)
        tap.append((T0 + len(east + west) / 1000, frame(*ends, flags, seq[is_client], seq[not is_client], data)))
        seq[is_client] += len(data) + (flags & 3 != 0)

    def talk(tap, request, reply):
        for is_client, data in ((True, request), (False, reply)):
            for at in range(0, len(data), 1448):
                send(tap, is_client, 24, data[at : at + 1448])

    send(east, True, 2), send(east, False, 18), send(east, True, 16)
    talk(east, command(b"AUTH", b"good"), b"+OK\r\n")
    talk(east, command(b"GET", b"k"), b"$6470\r\n" + b"y" * 6470 + b"\r\n")
    talk(west, command(b"AUTH", b"admin", b"first"), REFUSAL)
    later = west if CONTROL else east
    talk(later, command(b"PING"), b"+PONG\r\n")
    for nth in range(25):
        talk(later, command(b"AUTH", b"admin", b"guess%d" % nth), REFUSAL)
    talk(later, command(b"GET", b"k"), b"$6470\r\n" + b"y" * 6470 + b"\r\n")
    talk(later, command(b"AUTH", b"admin", b"last"), REFUSAL)
    send(later, True, 17), send(later, False, 17)

    given = ["-r", pcap("east.pcap", east), "-r", pcap("west.pcap", west)]
    up()
    ingest(*given, "--wait")
    ours, theirs = ([(key(it), it["timestamp"]) for it in alerts] for alerts in (saved(), detect(*given)))
    print("reference:", *theirs, "\ncluster:  ", *ours)
    return sorted(ours) != sorted(theirs) and "the cluster's alerts are not the reference's"


main(body)
