#!/usr/bin/env python3
"""`seine upgrade` "first checks that this build can read the cluster's data, and changes nothing otherwise", but does not check the keys.

A cluster of $SEINE_FORMAT_7 runs, and one keeper's key file has gone. The upgrade must work, or leave the cluster running. With `control` the key stays."""

import glob
import os

from lib.base import CONTROL, D
from lib.operator import NEW, cli, install, main, sh, show, up


def body():
    up()
    old = os.environ["SEINE_FORMAT_7"]
    if not CONTROL:
        [os.remove(f) for f in glob.glob(D + "/access/keeper-1/storage-*.key")]
    install(NEW)
    if show(cli("upgrade")).returncode and not any(
        sh(p, "alerts", "--dir", D, t=5).returncode == 0 for p in (NEW, old)
    ):
        show(sh(old, "down", "--dir", D))
        show(sh(old, "up", "--dir", D, t=10))
        return "the upgrade failed, and left the cluster without a quorum and with no way back"


main(body, os.environ["SEINE_FORMAT_7"])
