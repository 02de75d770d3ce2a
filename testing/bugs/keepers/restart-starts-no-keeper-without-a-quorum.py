#!/usr/bin/env python3
"""`seine restart` says that a node which is down is started first, but starts none if two keepers of three are down.

Two keepers of a cluster from `seine up` are killed. `seine restart` must bring the cluster back. With `control` one is killed."""

import os
import signal
import time

from lib.base import CONTROL
from lib.local import nodes
from lib.operator import cli, main, show, up


def body():
    up("--shards", 16)
    for name in ["keeper-1"] if CONTROL else ["keeper-1", "keeper-2"]:
        os.kill(nodes()[name]["pid"], signal.SIGKILL)
    time.sleep(1)
    code = show(cli("restart", t=45)).returncode
    return code and f"`restart` exits with {code}, and the keepers stay down"


main(body)
