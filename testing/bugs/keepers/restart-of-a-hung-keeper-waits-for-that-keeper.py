#!/usr/bin/env python3
"""`seine restart NODE` stops a node "when the others can do without it". For a keeper that hangs it waits for ever for that keeper itself.

The other two run the cluster, and the command only says "Start keeper-2". With `control` that keeper is dead instead."""

import os
import signal
import time

from lib.base import CONTROL
from lib.local import nodes
from lib.operator import cli, main, show, up


def body():
    up("--shards", 16)
    os.kill(nodes()["keeper-2"]["pid"], signal.SIGKILL if CONTROL else signal.SIGSTOP)
    time.sleep(3)
    return show(cli("restart", "keeper-2", t=20)).returncode == 124 and "the keeper is never restarted"


main(body)
