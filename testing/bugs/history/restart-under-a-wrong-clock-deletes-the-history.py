#!/usr/bin/env python3
"""docs/history.md: "No single wrong clock deletes a record early", and an archiver keeps files longer "after a step forward".

A cluster on one machine has just stored 500 records for 7 days. It starts with its clock a month ahead, stores 10 more, and is restarted within
seconds, still ahead. The new file then vouches for the wrong clock, and the 500 are deleted. With `control` there is no second start."""

import os
import time

from lib.base import CONTROL, D, T, main, must, say, sh
from lib.history_rig import T0, files, flows, ingest, problems, stored, up, visits
from lib.local import cli

CLOCK = """#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *at) {
    int result = syscall(SYS_clock_gettime, id, at);
    at->tv_sec += id == CLOCK_REALTIME ? AHEAD : 0;
    return result;
}"""


def body():
    ahead = f"-DAHEAD={30 * 86400}"
    must(sh("gcc", "-shared", "-fPIC", ahead, "-o", T + "/clock.so", "-xc", "-", input=CLOCK))
    up("--shards", 16, "--history", "7d", "--tune", "archive_after_ms=1000")
    ingest(visits("day", 1, 500, T0))
    assert stored(500)
    must(cli("down"))
    wrong = {**os.environ, "LD_PRELOAD": T + "/clock.so"}
    must(cli("up", env=wrong))
    ingest(visits("next", 2, 10, T0 + 1000))
    time.sleep(5)
    if not CONTROL:
        must(cli("down", "--no-drain")), must(cli("up", env=wrong))
    time.sleep(12)
    say(problems())
    must(cli("down", "--no-drain")), must(cli("up"))
    got = flows()
    return (
        got.records.total() < 500
        and f"{got.records.total()} of 510 records are left in {len(files(D + '/history'))} files"
    )


main(body)
