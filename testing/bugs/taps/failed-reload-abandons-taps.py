#!/usr/bin/env python3
"""One ingress reads several taps from its config file. The operator adds one more, whose interface does not exist (a typo, or a card
that is not there yet), and reloads. The successor cannot start, and the old process says that it goes on. But the successor has
by then taken the first taps over, so nothing captures those any more. The old process stays up, so no supervisor restarts it.
With `control` the added interface exists. A number among the arguments sets how many taps there are."""

import json
import signal
import sys

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.live import WITHOUT_EBPF, at, await_sources, finish, traffic, up
from lib.taps import tap


def body():
    names = [f"tap{k}" for k in range(next((int(a) for a in sys.argv[1:] if a.isdigit()), 6))]

    def configure(names):
        open(T + "/seine.toml", "w").write(f'[ingest]\nring = "96MiB"\ninterface = {json.dumps(names)}\n')

    up()
    tap(*names)
    configure(names)
    if CONTROL:
        tap("uplink", witness=False)
    old = spawn(
        "ingest",
        *(WITHOUT_EBPF if "socket" in sys.argv else []),
        S,
        "ingest",
        "--dir",
        D,
        "--config",
        T + "/seine.toml",
    )
    await_sources(*names)
    traffic(*names, filler=2)
    at(3)
    configure(names + ["uplink"])
    old.send_signal(signal.SIGHUP)
    at(15)
    print(log("ingest").strip())
    print("the old process:", "runs" if old.poll() is None else f"exited with {old.poll()}")
    assert CONTROL or "this process goes on" in log("ingest"), "the successor did not fail"
    missing, extra, count = finish(16 if "patient" in sys.argv else 5)
    dark = [n for n in names if count[n]["accepted"] != count[n]["sent"]]
    return [
        b
        for b in (
            dark and f"{dark} have not been captured since the reload",
            missing and f"{len(missing)} alerts are missing",
        )
        if b
    ]


main(body)
