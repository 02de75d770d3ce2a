#!/usr/bin/env python3
"""Without a quorum, the tools take the history of whichever keeper answers first, and tell the operator to move the data of the others away.

The restored k1 to k3 save alerts beside the foreign k4, which is among the seeds. They lose power, and k1 and k2 return with intact disks.
`seine status` and `keepers wait` must not call those two foreign. With `control` k4 stays down."""

import json
import re
import shutil
import signal
import time

from lib.base import CONTROL, D, T, log, must, say, spawn
from lib.operator import (
    ADDRESS,
    S,
    alerts,
    cli,
    end,
    init,
    keeper,
    main,
    ready,
    scans_file,
    sh,
    status,
    until,
    verdict,
    worker,
)

K = ["k1", "k2", "k3"]


def body():
    init(3, "--journals", 1, "--partitions", 1)
    must(cli("grant", "keeper", "k4", "--out", f"{D}/access/k4"))
    [keeper(k) for k in K]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "tap=" + scans_file("a", 1, 20, 1.7e9), "--wait"))
    end(*K, sig=signal.SIGTERM)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    [keeper(k) for k in [*K, "k4"]]
    assert until(lambda: any(it["name"] == "k4" and it["replicas"] for it in status().get("keepers", [])))
    must(cli("keepers", "wait"))
    addresses = json.load(open(D + "/cluster.json"))
    json.dump({**addresses, "seeds": [*addresses["seeds"], ADDRESS["k4"]]}, open(D + "/cluster.json", "w"))
    end(*K, "k4", sig=signal.SIGTERM)
    for k in K:
        shutil.rmtree(f"{T}/data/{k}")
        must(sh("cp", "-a", f"{T}/copy/{k}", f"{T}/data/{k}"))
    [keeper(k) for k in K]
    must(cli("keepers", "wait"))
    keeper("k4")
    must(cli("ingest", "-r", "tap=" + scans_file("b", 2, 20, 1.7e9 + 100), "--wait"))
    before = alerts()
    time.sleep(2)
    say(len(before), "alerts;", verdict())
    end(*K, *["k4"] * CONTROL)
    time.sleep(1)
    spawn("wait", S, "keepers", "wait", "--dir", D)
    time.sleep(1)
    [keeper(k) for k in K[:2]]
    time.sleep(2)
    runs = [spawn(f"status{i}", S, "status", "--dir", D) for i in range(10) if not time.sleep(0.3)]
    [it.wait() for it in runs]
    wrong = [text for i in range(10) if re.search(r"k[12] \S+ is kept apart", text := log(f"status{i}"))]
    say("keepers wait says:", log("wait")[-900:])
    is_wrong = re.search(r"k[12] \S+ is kept apart", log("wait"))
    return (
        (wrong or is_wrong)
        and f"{len(wrong)} of 10 statuses call the restored keepers foreign; `keepers wait` does: {bool(is_wrong)}\n{''.join(wrong[:1])}"
    )


main(body)
