#!/usr/bin/env python3
"""After the keepers' folders are restored from a copy, a running `forward` and `alerts --follow` silently skip new alerts.

They wait at an offset beyond the restored log's end, and then go on from there. Each alert that is saved after the restore must reach
them, or they must stop with an error. With `control` the cluster restarts without the copy being put back."""

import shutil
import time

from lib.base import CONTROL, D, P, T, must, say, spawn
from lib.local import key, parse
from lib.operator import S, alerts, cli, end, main, scans_file, sh, show, tail, up


def feed(n, count):
    must(cli("ingest", "-r", "tap=" + scans_file(f"f{n}", 10 + n, count, 1.7e9 + 100 * n), "--wait"))


def body():
    up()
    spawn("forward", S, "forward", "--dir", D, "--to", T + "/forward.json")
    spawn("follow", S, "alerts", "--dir", D, "--follow", stdout=open(T + "/follow.json", "w"))
    feed(0, 10)
    must(cli("down"))
    must(sh("cp", "-a", D + "/data", T + "/copy"))
    up()
    feed(1, 50)
    time.sleep(3)
    must(cli("down"))
    if not CONTROL:
        shutil.rmtree(D + "/data")
        must(sh("cp", "-a", T + "/copy", D + "/data"))
    up()
    feed(2, 30)
    time.sleep(3)
    feed(3, 30)
    time.sleep(8)
    saved, bad = set(map(key, alerts())), []
    for name in ("forward", "follow"):
        got = parse(open(f"{T}/{name}.json").read())
        skipped = saved - set(map(key, got))
        say(
            f"{name}: exit {P[name].poll()}, {len(got)} lines, lacks {len(skipped)} of the log's {len(saved)}; it last said: {tail(name, 1)[:150]}"
        )
        if skipped and P[name].poll() is None:
            bad.append(f"{name} runs on without {len(skipped)} alerts")
    if bad:
        end("forward")
        show(cli("forward", "--to", T + "/forward.json", "--once"))  # A restart does not notice either.
    return bad


main(body)
