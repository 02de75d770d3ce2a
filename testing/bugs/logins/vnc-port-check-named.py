#!/usr/bin/env python3
"""A port check of a VNC server, which never sends a byte, is named by `password_guessing`.

The capture is of TigerVNC with its defaults, which locks out whoever connects five times without logging in. Each greeting
then counts as a refused password. In the control the server has `-UseBlacklist=0`.
"""

import os

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main

HERE = os.path.dirname(os.path.abspath(__file__))


def is_faulty(_):
    return any(both(f"{HERE}/../verdicts/cases/real-vnc-port-monitor{'-no-blacklist' * IS_CONTROL}.pcap"))


main(is_faulty)
