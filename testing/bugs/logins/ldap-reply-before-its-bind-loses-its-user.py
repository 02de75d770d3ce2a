#!/usr/bin/env python3
"""A reply that is stamped before its command no longer waits for it, if a long result came first (flows.md#streams, D5, D6).

An application binds as itself, looks a person up (3 KB), and binds as that person: 40 accounts are sprayed through it. Requests pass
one tap, and replies another, whose clock is 20 ms behind. Nothing is lost, but the verdicts have no user, and the spraying is missed.
With `typos`, 100 honest people log in instead, a third after one typo, and the application is named. In `control` the clocks agree.
"""

import sys

from lib.base import CONTROL as IS_CONTROL
from lib.base import S as SEINE
from lib.field import main, parse, run
from lib.field_scenes import bind
from lib.wire import Capture, Connection, ber, number


def is_faulty(folder):
    capture, is_honest = Capture(), "typos" in sys.argv
    tries = [(nth, "Winter2027", 49) for nth in range(40)]
    if is_honest:
        tries = [it for nth in range(100) for it in [(nth, f"typo{nth}", 49), (nth, f"right{nth}", 0)][nth % 3 != 0 :]]
    for at, (nth, password, code) in enumerate(tries):
        link = Connection(capture, 1 + at, ("192.0.2.1", 40000 + at), ("198.51.100.1", 389), 0.0005)
        bind(link, 1, "cn=app", ber(0x80, b"secret"), 0)
        link.ask(ber(0x30, number(2), ber(0x63, b"x" * 40)))
        link.answer(ber(0x30, number(2), ber(0x64, ber(4, b"y" * 3000))))
        bind(link, 3, f"uid=person{nth}", ber(0x80, password.encode()), code)
        link.close()
    east, west = Capture(), Capture()
    for at, packet in capture.packets:
        east.add(at, packet) if packet[12] == 192 else west.add(at - 0.02 * (not IS_CONTROL), packet)
    given = ["-r", east.write(folder + "/east.pcap"), "-r", west.write(folder + "/west.pcap")]
    found = [parse(run(SEINE, "detect", *given).stdout)]
    try:
        run(SEINE, "up", "--dir", folder + "/c", "--memory", "512MiB")
        run(SEINE, "ingest", "--dir", folder + "/c", *given, "--wait")
        found.append(parse(run(SEINE, "alerts", "--dir", folder + "/c").stdout))
    finally:
        run(SEINE, "down", "--dir", folder + "/c", ok=None)
    print("detect and cluster:", *([it[0] for it in alerts] for alerts in found))
    return any(alerts if is_honest else all(it[0] != "password_spraying" for it in alerts) for alerts in found)


main(is_faulty)
