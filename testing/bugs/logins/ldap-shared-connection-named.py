#!/usr/bin/env python3
"""A mail server that checks passwords by LDAP binds is named by `flow_guessing` for its users' typos.

The capture is of Dovecot (`auth_bind = yes`) and OpenLDAP: 200 people log in, and 8 of them mistype once first. All binds
share one connection. The control has no typos.
"""

import os

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main

HERE = os.path.dirname(os.path.abspath(__file__))


def is_faulty(_):
    return any(both(f"{HERE}/../verdicts/cases/real-ldap-mail-server-{'no-' * IS_CONTROL}typos.pcap.gz"))


main(is_faulty)
