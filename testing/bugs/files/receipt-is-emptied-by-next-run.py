#!/usr/bin/env python3
"""A run of `ingest` that settles nothing empties the receipt of the run before, and `detect --receipt` takes that without a word.

The cluster has its own threshold. A file is ingested with --receipt. The same command is run again while the keepers are paused,
and is stopped. The receipt must not step back. With `wait`, the trigger is instead one run whose --wait is stopped, because another
source holds time: its receipt lacks the cluster's rules. `control` lets each run end.
"""

import json
import signal
import sys
import time

from lib.base import CONTROL, D, S, T, main, sh, spawn
from lib.clients import T0, ingest, pcap, saved, scan, up
from lib.local import N, cli, key, parse, sig


def body():
    up("--set", "address_scan.threshold=10")
    R, keepers = T + "/receipt.json", [n for n in N if "keeper" in n]
    a = pcap("a.pcap", sorted(x for n in range(50) for x in scan(T0 + n / 20, n, 15)))
    run = [S, "ingest", "--dir", D, "-r", a, "--receipt", R, "--wait"]
    if "wait" in sys.argv:
        ingest("-r", "west=" + pcap("w.pcap", scan(T0 - 9, 999, 1)), "--more")
        p = spawn("run", *run)
        time.sleep(3)
        if not CONTROL:
            p.send_signal(signal.SIGINT)
            p.wait(20)
        cli("seal", "west")
        p.wait(20)
        time.sleep(2)
    else:
        assert sh(*run).returncode == 0
        print("first receipt:", open(R).read()[:110])
        sig("STOP", *keepers)
        p = spawn("run", *run)
        time.sleep(3)
        if not CONTROL:
            p.terminate()
            p.wait()
        sig("CONT", *keepers)
        p.wait(30)
    r = sh(S, "detect", "-r", a, "--receipt", R)
    want, got = {key(x) for x in saved()}, {key(x) for x in parse(r.stdout)}
    assert len(want) >= 50
    print(
        "receipt now:  ", open(R).read()[:300].strip(), f"\ndetect --receipt: exit {r.returncode}, {r.stderr.strip()}"
    )
    stepped_back = sum(s["accepted"] for s in json.load(open(R))["sources"]) < 750
    return (
        stepped_back or got != want and r.returncode == 0
    ) and f"the cluster has {len(want)} alerts, and detect --receipt gives {len(got)}"


main(body)
