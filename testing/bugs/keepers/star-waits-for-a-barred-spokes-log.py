#!/usr/bin/env python3
"""Under traffic, the link between two keepers is cut. The third, the hub, loses power, and half a second later one of the two.
Both come back at once with intact disks. All three run, and two pairs of them are linked, so alerts must go on.
With `control` the spoke only restarts."""

import glob
import os
import shutil
import time

from lib import record as r
from lib.base import CONTROL, main, say


def reboot(k):
    """Its machine's memory is gone."""
    [memos] = glob.glob(f"/dev/shm/seine-memos-*/*-{os.stat('data-' + k).st_ino}")
    shutil.rmtree(memos)


def goes_on(seconds):
    now = time.time()
    return r.until(lambda: r.status().get("saved_ns", 0) > now * 1e9, seconds)


def body():
    r.sh("mount -t tmpfs tmpfs /dev/shm")
    r.up(workers=1)
    r.tap("east", witness=False)
    r.ingest("tap", "east", ring="16MiB")
    r.wire(["east"], seconds=300, rate=200)
    assert goes_on(40)
    spoke = r.leader("journal")
    hub, other = (k for k in r.keepers if k != spoke)
    heal = r.cut([(spoke, other), (other, spoke)])
    time.sleep(3)
    assert goes_on(30)
    say("spoke", spoke, "hub", hub, [(g["name"], g["leader"]) for g in r.status()["groups"]])
    r.sig("KILL", hub)
    time.sleep(0.5)
    r.sig("KILL", spoke)
    reboot(hub)
    CONTROL or reboot(spoke)
    r.start(spoke, hub)
    if goes_on(45):
        return say("alerts go on")
    said = r.cli("status")
    say((said.stdout + said.stderr)[:1500])
    heal()
    say("after the cut has healed, alerts go on:", bool(goes_on(40)))
    return "no alert was saved for 45 s, though all three keepers ran with intact disks"


main(body)
