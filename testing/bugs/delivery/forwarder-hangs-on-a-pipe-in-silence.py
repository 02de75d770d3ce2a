#!/usr/bin/env python3
"""`forward --once --to` names a pipe that has a reader, as `/dev/stdout` does in a container. It writes nothing, says nothing and never ends.

To deliver is right, and so is an error. The control names a plain file.
"""

import os
import subprocess as sp

from lib.base import CONTROL, D, S, main, must, spawn, until
from lib.clients import EVE, pcap, scans
from lib.local import cli, up


def body():
    up()
    must(cli("ingest", "-r", pcap("a.pcap", scans(0, 5)), "--wait"))
    if not CONTROL:
        os.symlink("/proc/self/fd/1", EVE)
    forwarder = spawn("forward", S, "forward", "--dir", D, "--once", "--to", EVE, stdout=sp.PIPE)
    return not until(lambda: forwarder.poll() is not None, 25, 0.1) and "it has not ended after 25 s"


main(body)
