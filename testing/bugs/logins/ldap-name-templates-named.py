#!/usr/bin/env python3
"""An application that tries each person's right password under three forms of the name is named for guessing and spraying.

All 60 people get in within 0.2 s, with the password that was just refused. In the control the first form fits.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import binds_by_templates


def is_faulty(folder):
    forms = [f"%s@{it}.example.org" for it in "abc"]
    return any(
        both(binds_by_templates(forms, 60, "192.0.2.80", "198.51.100.89", 4, IS_CONTROL).write(folder + "/forms.pcap"))
    )


main(is_faulty)
