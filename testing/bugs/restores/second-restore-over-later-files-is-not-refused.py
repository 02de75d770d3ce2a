#!/usr/bin/env python3
"""docs/operations.md: a keeper refuses a folder in which a copy lies over later files.

There are Monday's and Tuesday's copies. Monday's is restored, and the cluster works on. Then Tuesday's is unpacked over the folders. Both count two starts,
so no keeper notices, and they run on a mix of two histories. With `control` the folders are emptied first."""

import shutil
import signal

from lib.base import CONTROL, P, T, must, say
from lib.operator import cli, end, init, keeper, main, scans_file, sh, verdict, worker

KEEPERS = ["k1", "k2", "k3"]


def feed(n, scanners, t=90):
    for name in KEEPERS:
        keeper(name)
    return cli("ingest", "-r", "tap=" + scans_file(f"f{n}", 10 + n, scanners, 1.7e9 + 5000 * n), "--wait", t=t)


def restore(copy, empties):
    if empties:
        for name in KEEPERS:
            shutil.rmtree(f"{T}/data/{name}")
    must(sh("tar", "-C", T + "/data", "-xf", f"{T}/{copy}.tar"))


def body():
    init(3, "--journals", 1, "--partitions", 1)
    worker("w1")
    for n, copy in enumerate(["monday", "tuesday"]):
        must(feed(n, 100))
        end(*KEEPERS, sig=signal.SIGTERM)
        must(sh("tar", "-C", T + "/data", "-cf", f"{T}/{copy}.tar", "."))
    restore("monday", True)
    must(feed(2, 20000))
    end(*KEEPERS, sig=signal.SIGTERM)
    restore("tuesday", CONTROL)
    result = feed(3, 10, 20)
    if all(P[name].poll() is not None for name in KEEPERS):
        return None
    saved = cli("alerts").stdout
    tuesday, since = (sum(f'"10.{net}.{i}.1"' in saved for i in range(10)) for net in (11, 13))
    say("ingest:", result.returncode, "| alerts:", saved.count("\n"), "|", verdict())
    return tuesday + since < 20 and f"of ten scanners each, {tuesday} of Tuesday's and {since} later ones are named"


main(body)
