#!/usr/bin/env python3
"""A copy of a keeper's data folder shows the site's own rules, thresholds and ignore lists in clear.

docs/security.md: such a copy "reveals only the names, sizes and times of its files, the lengths of their records, and whose they are".
With `control` the settings are not given."""

from lib.base import CONTROL, D, must
from lib.operator import cli, main, sh, up


def body():
    up(*([] if CONTROL else ["--set", "all.ignore_clients=198.51.100.77", "--set", "all.ignore_users=backup-admin"]))
    must(cli("down"))
    found = sh("grep", "-rlaF", "-e", "198.51.100.77", "-e", "backup-admin", D + "/data").stdout.replace(D, "D").split()
    return found and f"the addresses and users that are never named can be read in {found}"


main(body)
