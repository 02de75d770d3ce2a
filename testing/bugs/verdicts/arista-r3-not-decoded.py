#!/usr/bin/env python3
"""Frames with the timestamp header of Arista's R3 series (versions 0x0011, 0x0021, 0x0111 and 0x0121) are not decoded.

The last four bits of the version name the hardware. The control has them at 0.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import arista, attacks
from lib.wire import ethernet


def is_faulty(folder):
    missed = 0
    for version in [0x0011, 0x0021, 0x0111, 0x0121]:
        tag = arista(version - IS_CONTROL)
        capture = attacks("192.0.2.66", "192.0.2.67").write(
            f"{folder}/{version:04x}.pcap", lambda packet, tag=tag: ethernet(packet, tag)
        )
        missed += any({alert[1] for alert in alerts} != {"192.0.2.66", "192.0.2.67"} for alerts in both(capture))
    return missed


main(is_faulty)
