#!/usr/bin/env python3
"""docs/operations.md: stop all keepers to copy their data folders; to restore, empty the folders and put the copies back.

The second backup goes to the folder of the first, as with `cp -a` or `rsync -a` each night. It is restored into empty folders, and no keeper starts.
Each says to empty its folder and put the copy back again, which was just done. With `control` the second backup gets a new folder.
With `old`, 0.4.0 does the same."""

import os
import shutil
import sys

from lib.base import CONTROL, D, T, must
from lib.operator import NEW, alerts, cli, main, scans_file, sh, show, up


def body():
    for night in (1, 2):
        up()
        must(cli("ingest", "-r", scans_file(f"day{night}", night, 10, 1.7e9 + 100 * night), "--wait"))
        saved, backup = alerts(), f"{T}/backup{night if CONTROL else ''}"
        must(cli("down"))
        must(sh("cp", "-a", D + "/data/.", backup))
    shutil.rmtree(D + "/data")
    must(sh("cp", "-a", backup, D + "/data"))
    if show(cli("up")).returncode:
        return "the only backup cannot be restored"
    return alerts() != saved and "the restored log differs"


main(body, os.environ["SEINE_0_4"] if "old" in sys.argv else NEW)
