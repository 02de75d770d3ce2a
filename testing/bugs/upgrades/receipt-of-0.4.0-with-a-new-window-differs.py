#!/usr/bin/env python3
"""`detect --receipt` raises an alert that the cluster of 0.4.0 ($SEINE_0_4) which wrote the receipt never raised.

A sweep has 20 misses before a change of `address_scan.window`, and 20 after it. That change emptied the counts in 0.4.0, and
the replay carries them over. The control changes the threshold instead.
"""

import os

from lib.base import CONTROL as IS_CONTROL
from lib.base import S as SEINE
from lib.field import main, parse, run
from lib.field_scenes import chatter
from lib.wire import Capture, tcp


def is_faulty(folder):
    old, cluster, receipt = os.environ["SEINE_0_4"], ("--dir", folder + "/c"), ("--receipt", folder + "/receipt")
    tap = ("-r", f"tap={folder}/tap")
    os.mkdir(folder + "/tap")
    try:
        run(old, "up", *cluster, "--memory", "512MiB")
        for part in range(2):
            capture = chatter(Capture(), part * 5, part * 5 + 5)
            for nth in range(20):
                server = (f"203.0.113.{part * 20 + nth + 1}", 23)
                capture.add(part * 5 + nth / 10, tcp(("192.0.2.66", 50000), server, 1, 0, 0x02))
            capture.write(f"{folder}/tap/{part}.pcap")
            run(old, "ingest", *cluster, *tap, *receipt, "--wait", *["--more"][part:])
            if part == 0:
                run(
                    old,
                    "rules",
                    "apply",
                    *cluster,
                    "--set",
                    "address_scan." + ("threshold=30" if IS_CONTROL else "window=120s"),
                )
        saved = parse(run(old, "alerts", *cluster).stdout)
    finally:
        run(old, "down", *cluster, ok=None)
    assert parse(run(old, "detect", *tap, *receipt).stdout) == saved
    replay = run(SEINE, "detect", *tap, *receipt, ok=(0, 3))
    print(f"the cluster saved {saved}, and the replay gives {parse(replay.stdout)}", replay.stderr, sep="\n")
    return parse(replay.stdout) != saved or replay.returncode != 3


main(is_faulty)
