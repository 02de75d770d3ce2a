#!/usr/bin/env python3
"""A forwarder that began with `--from`, and has yet to write a line, skips alerts in silence after a restore.

The log has 10 alerts when the keepers are copied, and 20 when a forwarder starts at its end with `--from 20`. The copy is restored.
The forwarder exits with 1 and is started again, as by its unit. It must exit again, or write all 15 alerts that are then saved.
With `control` it has written one alert before the restore."""

import shutil
import time

from lib.base import CONTROL, D, P, T, must, say, spawn
from lib.operator import S, alerts, cli, main, scans_file, sh, tail, until, up


def feed(n, count):
    must(cli("ingest", "-r", "tap=" + scans_file(f"f{n}", n, count, 1.7e9 + 100 * n), "--wait"))


def forward():
    spawn("forward", S, "forward", "--dir", D, "--to", T + "/eve.json", "--from", 19 if CONTROL else 20)


def body():
    up("--shards", 16)
    feed(1, 10)
    must(cli("down"))
    must(sh("cp", "-a", D + "/data", T + "/copy"))
    must(cli("up"))
    feed(2, 10)
    forward()
    time.sleep(2)
    must(cli("down"))
    shutil.rmtree(D + "/data")
    must(sh("cp", "-a", T + "/copy", D + "/data"))
    must(cli("up"))
    assert until(lambda: P["forward"].poll() == 1, 10), tail("forward")
    forward()
    feed(3, 15)
    assert len(alerts()) == 25
    until(lambda: P["forward"].poll() is not None, 4)
    with open(T + "/eve.json") as file:
        lines = len(file.readlines())
    say(tail("forward", 1))
    return P["forward"].poll() is None and lines < 15 and f"it runs on, and has written {lines} of the 15 new alerts"


main(body)
