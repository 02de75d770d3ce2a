#!/usr/bin/env python3
"""A poller with a valid community for each of an agent's 24 contexts is named by `snmp_guessing`.

First it asks for all at once, and each is answered within 8 ms. Then it asks in turn, and the agent is down for six minutes.
In the control it asks in turn and the agent stays up.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import snmp_polls


def is_faulty(folder):
    scene = [f"made-up-vdom{nth}" for nth in range(24)], "192.0.2.61", "198.51.100.161"
    at_once = snmp_polls(*scene, 0.5 if IS_CONTROL else 0.0002, 0.008)
    outage = snmp_polls(*scene, 0.5, 0.008, rounds=14, is_down=lambda at: 360 <= at < 720 and not IS_CONTROL)
    return any(both(at_once.write(folder + "/at-once.pcap")) + both(outage.write(folder + "/outage.pcap")))


main(is_faulty)
