#!/usr/bin/env python3
"""A phone that sends its number so far at each key (early dial, or overlap) is named by `user_enumeration`.

It makes eight calls in 12 minutes, and all are answered. In the control it sends each number whole.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import dialling


def is_faulty(folder):
    return any(both(dialling(8, 10, 90, "192.0.2.50", "198.51.100.60", not IS_CONTROL).write(folder + "/dial.pcap")))


main(is_faulty)
