#!/usr/bin/env python3
"""`seine up` says that a sound keeper has stopped, and exits with 1, when its nodes get the process ids of their last run.

That is usual in a container that is started again. Each start here has a new process namespace. With `control` each start uses up a different
number of ids first."""

from lib.base import CONTROL, D, say
from lib.operator import S, main, sh


def body():
    for run in range(20):
        skip = "/bin/true; " * (100 * run * CONTROL)
        up = f"{S} up --dir {D} --keepers 1 --workers 1 --shards 16 --memory 512MiB"
        r = sh("unshare", "-pf", "--mount-proc", "sh", "-c", f"{skip}{up}; code=$?; {S} down --dir {D}; exit $code")
        if r.returncode:
            say(r.stderr)
            assert "has stopped" in r.stderr
            return f"start {run + 1} of a sound cluster failed"


main(body)
