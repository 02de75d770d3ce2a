#!/usr/bin/env python3
"""`seine backup` is paused for 16 s while it waits for the keepers. They answer 1 s after it goes on, so it must save the backup.
With `control` it is not paused."""

import signal
import time

from lib.base import CONTROL, D, P, T, log, spawn
from lib.operator import S, init, keeper, main, ready, worker


def body():
    init(1)
    keeper("k1")
    worker("w1")
    ready()
    P["k1"].send_signal(signal.SIGSTOP)
    backup = spawn("backup", S, "backup", "--dir", D, "--to", T + "/backup")
    time.sleep(2)
    if not CONTROL:
        backup.send_signal(signal.SIGSTOP)
        time.sleep(16)
        backup.send_signal(signal.SIGCONT)
    time.sleep(1)
    P["k1"].send_signal(signal.SIGCONT)
    return backup.wait(60) and "it gave up: " + log("backup")


main(body)
