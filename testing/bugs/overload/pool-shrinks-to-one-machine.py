#!/usr/bin/env python3
"""A pool with a range shows 0 workers on all machines but one, and an autoscaler that stops those leaves no spare, while the status names no risk.

The shipped autoscaler starts and stops processes here, through a rise and a fall of the traffic. With `control` the spare is not stopped."""

import json
import os
import sys

from lib.base import CONTROL, LIB, D, S, T, main, must, sh, spawn, until

AUTOSCALER = os.path.join(LIB, "../../../deploy/autoscale/autoscale.py")
SOURCE = "gen:rate=12k,seconds=12,attacks=light"
START = f"""sh -c '"$0" node --dir {D}/access/worker --name "$1" --workers 8 --http 127.0.0.1:0 2>>{T}/"$1".log & echo $! >{T}/"$1".pid' {S}"""
STOP = f"""sh -c 'kill $(cat {T}/"$0".pid)'"""


def status():
    return json.loads(sh(S, "status", "--json", "--dir", D).stdout or "{}")


def workers():
    return {node["name"]: node["workers"] for node in status().get("worker_nodes", [])}


def is_short():
    return any(problem["kind"] == "short_of_workers" for problem in status().get("named_problems", []))


def keys(lines):
    fields = (json.loads(line)["alert"]["metadata"] for line in lines.splitlines())
    return sorted((it["rule"], it["subject"], it["window"]) for it in fields)


def body():
    tune = ["--tune", "worker_packets_per_s=1000", "--tune", "shrink_after_ms=1000"]
    must(sh(S, "init", "--dir", D, "--keeper", "k=127.0.0.1:7400", "--shards", 64, "--workers", "4..32", *tune))
    spawn("k", S, "node", "--dir", f"{D}/access/k", "--data", f"{T}/k", "--http", "127.0.0.1:0")
    must(sh(S, "keepers", "found", "--dir", D))
    flags = ["--program", S, "--dir", D, "--start", START, "--stop", STOP]
    autoscaler = spawn("autoscaler", sys.executable, AUTOSCALER, *flags, "w1", "w2", "w3", "w4", "w5")
    assert until(lambda: len(workers()) == 2, 60, 0.1), workers()
    ingest = spawn("in", S, "ingest", "--dir", D, "-r", SOURCE, "--pace", "realtime", "--wait")
    if not until(lambda: sum(workers().values()) > 16, 60, 0.1):
        return f"the pool did not grow: {workers()}"
    assert ingest.wait(120) == 0
    if not until(lambda: sorted(workers().values()) == [1, 3] and not is_short(), 60, 0.1):
        return f"the pool did not shrink to two machines at work: {workers()}"
    saved, wanted = (keys(must(sh(S, *it)).stdout) for it in [("alerts", "--dir", D), ("detect", "-r", SOURCE)])
    if saved != wanted or not wanted:
        return f"{len(saved)} alerts were saved, and the reference has {len(wanted)}"
    autoscaler.kill()
    if not CONTROL:
        must(sh("sh", "-c", f"{STOP} {max(workers())}"))
        if not until(lambda: list(workers().values()) == [4] and is_short(), 60, 0.1):
            return f"one machine is left, and no risk is named: {workers()}"


main(body)
