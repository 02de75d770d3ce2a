#!/usr/bin/env python3
"""A keeper's machine is given up, the keeper is started elsewhere with an empty disk, and then the old machine boots again.

Both now vote and acknowledge under one name, under "Keeping up.". Pauses of 3 s of the other two, one at a time, then make groups commit two
histories. Afterwards one of the two is stopped and all keepers are restarted, as an operator would. No replica may contradict a committed
entry, the log must hold what a reader was given, and every scanner must be named. With `control` the old machine stays off."""

import json
import os
import signal
import time

from lib.base import CONTROL, D, P, T, log, must, say, spawn, stop
from lib.local import parse, wait_for_taps
from lib.operator import (
    S,
    cli,
    end,
    ingest,
    init,
    keeper,
    main,
    ready,
    scanners,
    small,
    traffic,
    until,
    verdict,
    worker,
)
from lib.taps import tap


def moved():
    spawn(
        "k1-moved",
        S,
        "node",
        "--dir",
        f"{D}/access/k1",
        "--data",
        f"{T}/data/k1-moved",
        "--address",
        "127.0.0.11:7400",
        *small(),
    )


def split():
    return sorted(
        {
            json.loads(line)["group"]
            for k in ("k1", "k2", "k3", "k1-moved")
            for line in log(k).splitlines()
            if "contradicts committed" in line and line.endswith("}")
        }
    )


def body():
    init(3)
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    tap("east")
    ingest("in")
    spawn("reader", S, "alerts", "--dir", D, "--follow", stdout=open(T + "/read", "w"))
    time.sleep(2)
    wait_for_taps("east")
    traffic(every=0.1, slow=False)
    time.sleep(1)
    end("k1")
    moved()
    must(cli("keepers", "wait"))
    time.sleep(1)
    if not CONTROL:
        keeper("k1")
    time.sleep(3)
    say("with both k1:", verdict())
    for i in range(8 if CONTROL else 14):
        k = ("k2", "k3")[i % 2]
        P[k].send_signal(signal.SIGSTOP)
        time.sleep(3)
        P[k].send_signal(signal.SIGCONT)
        time.sleep(2)
        if split() and (i >= 7 or "SOON" in os.environ):
            break
    say("after", i + 1, "pauses, groups with two histories:", split(), "|", verdict())
    if not CONTROL:
        end("k1")
    time.sleep(3)
    end("k1-moved", "k2", "k3")
    moved()
    keeper("k2")
    keeper("k3")
    time.sleep(2)
    stop.set()

    def named():
        r = cli("alerts", t=4)
        named.log = None if r.returncode else parse(r.stdout)
        return named.log is not None and {s for _, s in scanners} <= {a["src_ip"] for a in named.log}

    until(named, 20)
    say("one k1, all keepers restarted:", verdict())
    read = parse(open(T + "/read").read())
    if named.log is None:
        return f"the alert log cannot be read any more; a reader had been given {len(read)} alerts; split: {split()}"
    changed = sum(a != b for a, b in zip(read, named.log, strict=False)) + max(0, len(read) - len(named.log)) * (
        not named()
    )
    unnamed = {s for _, s in scanners} - {a["src_ip"] for a in named.log}
    say(
        f"log {len(named.log)}, reader {len(read)}, offsets that differ {changed}, unnamed scanners {len(unnamed)} of {len(scanners)}"
    )
    if changed or unnamed or split():
        return f"{len(unnamed)} scanners unnamed, {changed} saved alerts changed, groups with two histories: {split()}"


main(body)
