#!/usr/bin/env python3
"""`seine up --shards 64` on a cluster that was founded with 32 exits with 0, and the cluster keeps its 32.

`control` asks for 32 again.
"""

from lib.bed import CONTROL, cli, main, status, up


def body():
    up("--shards", 32)
    asked = 32 if CONTROL else 64
    done = cli("up", "--shards", asked)
    print(done.stdout, done.stderr)
    return done.returncode == 0 and status()["shards"] != asked and "exit 0"


main(body)
