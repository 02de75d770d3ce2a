#!/usr/bin/env python3
"""`domain_flood` names a client whose every query gets an address.

First it sends its queries in bursts of 100. Then it sends them one by one, to a balancer's back end on port 5300.
In the control they go one by one to port 53.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import lookups


def is_faulty(folder):
    def scene(port, *pace):
        return lookups("devices.example.net", 900, "192.0.2.53", ("198.51.100.53", port), *pace, letters=12)

    in_turn = 1, 0.02, 0.005
    if IS_CONTROL:
        return any(both(scene(53, *in_turn).write(folder + "/in-turn.pcap")))
    return any(
        both(scene(53, 100, 2, 0.03).write(folder + "/bursts.pcap"))
        + both(scene(5300, *in_turn).write(folder + "/5300.pcap"))
    )


main(is_faulty)
