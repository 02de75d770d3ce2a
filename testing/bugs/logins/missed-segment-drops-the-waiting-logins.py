#!/usr/bin/env python3
"""One missed segment costs all the logins that wait behind it, if a later one lies over 4 KiB on (D15, D5).

The tap misses `+PONG`. 25 refusals wait behind that hole. After a reply of 6 KB comes one more refusal, which starts the
stream anew and throws the waiting bytes away, uncounted. `seine detect` alone shows it. In `control` that last try is
left out, so the same hole hides nothing.
"""

from lib.base import CONTROL, main
from lib.clients import T0, detect, pcap
from lib.frames import frame
from lib.local import key

REFUSAL = b"-WRONGPASS invalid username-password pair or user is disabled.\r\n"


def command(*words):
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


def body():
    east, seq = [], {True: 100, False: 500}

    def send(tap, is_client, flags, data=b""):
        ends = ("10.1.1.1", "10.9.9.9", 40000, 6379) if is_client else ("10.9.9.9", "10.1.1.1", 6379, 40000)
        tap.append((T0 + len(east) / 1000, frame(*ends, flags, seq[is_client], seq[not is_client], data)))
        seq[is_client] += len(data) + (flags & 3 != 0)

    def talk(tap, request, reply):
        for is_client, data in ((True, request), (False, reply)):
            for at in range(0, len(data), 1448):
                send(tap, is_client, 24, data[at : at + 1448])

    send(east, True, 2), send(east, False, 18), send(east, True, 16)
    talk(east, command(b"AUTH", b"admin", b"first"), REFUSAL)
    talk(east, command(b"PING"), b"+PONG\r\n")
    east.pop()
    for nth in range(25):
        talk(east, command(b"AUTH", b"admin", b"guess%d" % nth), REFUSAL)
    talk(east, command(b"AUTH", b"good"), b"+OK\r\n")
    talk(east, command(b"GET", b"k"), b"$6470\r\n" + b"y" * 6470 + b"\r\n")
    if not CONTROL:
        talk(east, command(b"AUTH", b"admin", b"last"), REFUSAL)
    send(east, True, 17), send(east, False, 17)
    alerts = [key(it) for it in detect("-r", pcap("east.pcap", east))]
    print(alerts)
    return not any(rule == "password_guessing" for rule, *_ in alerts) and "27 refused logins name nobody"


main(body)
