#!/usr/bin/env python3
"""With its state gone, the forwarder still writes the whole log again if its file holds only a torn line.

With `extension`, the file is empty, but logrotate's `extension .json` has named the rotated one eve.1.json. In `control` it asks for --from.
"""

import glob
import shutil
import sys

from lib.base import CONTROL, T, main
from lib.clients import EVE, ingest, pcap, rotate, saved, scans, up
from lib.local import cli


def body():
    up()
    ingest("-r", pcap("a.pcap", scans(0, 300)), "--wait")
    assert cli("forward", "--to", EVE, "--once").returncode == 0
    rotate(*["extension .json"] * ("extension" in sys.argv and not CONTROL))
    shutil.rmtree(T + "/log/.eve.json.forwarder")
    if not CONTROL and "extension" not in sys.argv:
        open(EVE, "w").write(open(EVE + ".1").read(50))
    code = cli("forward", "--to", EVE, "--once").returncode
    lines = sum(open(f).read().count("\n") for f in glob.glob(T + "/log/eve*"))
    return lines != len(saved()) and f"exit {code}; {lines} lines for {len(saved())} alerts"


main(body)
