#!/usr/bin/env python3
"""An exchange with the right password is named by `user_enumeration` while its trunk answers 503.

Each call's routine challenge counts as a number that was turned away. In the control the trunk stays up.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import trunk_calls


def is_faulty(folder):
    def outcome(call):
        return (
            ["100 Trying", "180 Ringing", "200 OK"]
            if call < 30 or IS_CONTROL
            else ["100 Trying", "503 Service Unavailable"]
        )

    return any(both(trunk_calls(90, 6, "192.0.2.50", "198.51.100.60", outcome).write(folder + "/trunk.pcap")))


main(is_faulty)
