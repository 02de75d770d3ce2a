#!/usr/bin/env python3
"""Active Directory answers the first steps of its own NTLM bind with `success`, and each counts as a login.

So a sprayer who never gets in is said to have logged in, and its false logins keep a spray of 25 accounts under the threshold.
The control sends the same tries in SASL.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import ntlm_binds


def is_faulty(folder):
    capture = ntlm_binds(
        [f"user{nth}" for nth in range(25)], "192.0.2.66", "198.51.100.89", every=20, in_sasl=IS_CONTROL
    )
    rules = [{alert[0] for alert in alerts} for alerts in both(capture.write(folder + "/spray.pcap"))]
    return any("password_spraying" not in it or it & {"suspect_login", "guess_succeeded"} for it in rules)


main(is_faulty)
