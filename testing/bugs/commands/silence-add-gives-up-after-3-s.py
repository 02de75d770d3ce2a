#!/usr/bin/env python3
"""Two keepers are paused for 8.5 s. `silence add` must wait 15 s, as other commands do, but exits with 1 after 3 s.
Argument: `control` runs `silence list` instead."""

import time

from lib.base import CONTROL, main, say
from lib.record import cli, sig, thread, up


def body():
    up(workers=1, flags="--shards 16", rules=None)
    sig("STOP", "k1", "k2")
    time.sleep(1.5)
    thread(lambda: (time.sleep(7), sig("CONT", "k1", "k2")))
    began = time.time()
    added = cli("silence", *(["list"] if CONTROL else ["add", "--client", "10.1.1.1", "--for", "1h", "--why", "audit"]))
    say(f"exit {added.returncode} after {time.time() - began:.1f} s", added.stderr[:200])
    return added.returncode and "it gave up before the keepers were back"


main(body)
