#!/usr/bin/env python3
"""`seine up` is waiting for a worker node that is paused. Meanwhile `keepers remove` removes keeper-4. It must return 0, and keeper-4 must stay stopped and off the roster.
With `control` `up` has returned first."""

import os
import signal
import time

from lib.ops import CONTROL, D, S, cli, main, must, nodes, say, show, spawn, status, until, up


def body():
    up("--shards", 16, "--journals", 1, "--partitions", 1)
    must(cli("keepers", "add"))
    must(cli("keepers", "wait"))
    paused = nodes()["worker-2"]["pid"]
    CONTROL or os.kill(paused, signal.SIGSTOP)
    assert CONTROL or until(lambda: len(status()["worker_nodes"]) == 1)
    waiting = spawn("up", S, "up", "--dir", D)
    time.sleep(2)
    removed = show(cli("keepers", "remove", "keeper-4", t=55))
    time.sleep(2)
    os.kill(paused, signal.SIGCONT)
    say("up:", waiting.wait(30), sorted(nodes()))
    if removed.returncode or "keeper-4" in nodes():
        return (
            f"`keepers remove` exits with {removed.returncode}, and keeper-4 is on the roster: {'keeper-4' in nodes()}"
        )


main(body)
