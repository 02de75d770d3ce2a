#!/usr/bin/env python3
"""A phone that sends its number so far at each key (early dial, or overlap) is named by `user_enumeration`.

It makes eight calls in 12 minutes, and all are answered. In the control it sends each number whole.
"""

from lib.judge import IS_CONTROL, both, main
from lib.scenes import dialling


def is_faulty(folder):
    return any(both(dialling(8, 10, 90, "192.0.2.50", "198.51.100.60", not IS_CONTROL).write(folder + "/dial.pcap")))


main(is_faulty)
