#!/usr/bin/env python3
"""The first `seine up` meets a full disk and says to free some space. After that it refuses the folder, and says to copy
cluster.json from another folder of a cluster that never was. `control` has room from the start."""

from lib.base import CONTROL, D, main, say
from lib.base import sh_or_124 as sh
from lib.core import cli, tmpfs


def body():
    sh("ip", "link", "set", "lo", "up")
    tmpfs(D, "900m" if CONTROL else "8k")
    say(cli("up", "--workers", 1).stderr.strip())
    sh("mount", "-o", "remount,size=900m", D)
    r = cli("up", "--workers", 1)
    return r.returncode and r.stderr.strip()


main(body)
