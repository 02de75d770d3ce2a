#!/usr/bin/env python3
"""`seine up --shards 64` on a cluster that was founded with 32 exits with 0, and the cluster keeps its 32.

`control` asks for 32 again.
"""

from lib.base import CONTROL, main
from lib.clients import up
from lib.local import cli, status


def body():
    up("--shards", 32)
    asked = 32 if CONTROL else 64
    done = cli("up", "--shards", asked)
    print(done.stdout, done.stderr)
    return done.returncode == 0 and status()["shards"] != asked and "exit 0"


main(body)
