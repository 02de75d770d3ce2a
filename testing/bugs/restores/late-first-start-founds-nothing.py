#!/usr/bin/env python3
"""The keepers first start a day after `seine init`. They must say what founds the cluster, stay unready without that, and become ready with it.
With `scrape` only one starts, and its own metrics must come in a scrape of 2 s. With `control` all start at once."""

import os
import sys

from lib.base import CONTROL, D, T, log, must, sh
from lib.operator import ADDRESS, S, cli, keeper, main, until

FOUNDERS, HTTP = ["k1", "k2", "k3"], "127.0.0.1:7480"
SLOW_CLOCK = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    time->tv_sec -= clock == CLOCK_REALTIME ? 86400 : 0;
    return result;
}
"""


def get(path):
    return sh("curl", "-sf", "-m", 2, "--noproxy", "*", f"http://{HTTP}{path}").stdout


def body():
    open(T + "/clock.c", "w").write(SLOW_CLOCK)
    must(sh("gcc", "-shared", "-fPIC", "-o", T + "/clock.so", T + "/clock.c"))
    yesterday = {**os.environ, "LD_PRELOAD": "" if CONTROL else T + "/clock.so"}
    must(sh(S, "init", "--dir", D, "--shards", 16, *[f"--keeper={k}={ADDRESS[k]}" for k in FOUNDERS], env=yesterday))
    keeper("k1", "--http", HTTP)
    assert until(lambda: get("/healthz"))
    if "scrape" in sys.argv and not CONTROL:
        return "seine_node_credential_expiry" not in get("/metrics") and "a scrape waits for a leader"
    [keeper(k) for k in FOUNDERS[1:]]
    if until(lambda: get("/readyz"), 5):
        return "the keepers found a cluster by themselves"
    status = cli("status")
    if not all("seine keepers found" in it for it in [status.stdout + status.stderr, *map(log, FOUNDERS)]):
        return "nothing says how to found the cluster"
    must(cli("keepers", "found"))
    return not until(lambda: get("/readyz"), 30) and "the keepers found no cluster"


main(body)
