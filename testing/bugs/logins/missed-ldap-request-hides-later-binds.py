#!/usr/bin/env python3
"""One missed LDAP request hides the connection's next binds again, though they and their replies are all captured (flows.md#streams).

An application binds as itself, looks a person up (1 KB), binds as that person, reads again and rebinds. 40 accounts are sprayed through it. One tap
sees all but the first search of each connection. With `skew`, it instead misses the first segment of the look-up's result (9 KB), and the replies pass a
tap whose clock is 20 ms behind. In `control` nothing is missed.
"""

import sys

from lib.base import CONTROL as IS_CONTROL
from lib.base import S as SEINE
from lib.field import main, parse, run
from lib.field_scenes import bind
from lib.wire import Capture, Connection, ber, number

IS_SKEWED = "skew" in sys.argv


def search(link, id, size):
    link.ask(ber(0x30, number(id), ber(0x63, b"x" * 40)))
    link.answer(ber(0x30, number(id), ber(0x64, ber(4, b"y" * size))))


def is_faulty(folder):
    capture = Capture()
    for nth in range(40):
        link = Connection(capture, 1 + nth, ("192.0.2.1", 40000 + nth), ("198.51.100.1", 389), 0.0005)
        bind(link, 1, "cn=app", ber(0x80, b"secret"), 0)
        lost = len(capture.packets) + IS_SKEWED
        search(link, 2, 9000 if IS_SKEWED else 1000)
        bind(link, 3, f"uid=person{nth}", ber(0x80, b"Winter2027"), 49)
        if not IS_SKEWED:
            search(link, 4, 1000)
            bind(link, 5, "cn=app", ber(0x80, b"secret"), 0)
        link.close()
        if not IS_CONTROL:
            del capture.packets[lost]
    east, west = Capture(), Capture()
    for at, packet in capture.packets:
        west.add(at - 0.02, packet) if IS_SKEWED and packet[12] != 192 else east.add(at, packet)
    given = ["-r", east.write(folder + "/east.pcap")] + ["-r", west.write(folder + "/west.pcap")] * IS_SKEWED
    found = [parse(run(SEINE, "detect", *given).stdout)]
    try:
        run(SEINE, "up", "--dir", folder + "/c", "--memory", "512MiB")
        run(SEINE, "ingest", "--dir", folder + "/c", *given, "--wait")
        found.append(parse(run(SEINE, "alerts", "--dir", folder + "/c").stdout))
    finally:
        run(SEINE, "down", "--dir", folder + "/c", ok=None)
    print("detect and cluster:", *([it[0] for it in alerts] for alerts in found))
    return any(all(it[0] != "password_spraying" for it in alerts) for alerts in found)


main(is_faulty)
