#!/usr/bin/env python3
"""docs/searching-history.md: `lost_frames` is listed where "a tap was stopped ... If it does return, all its time away is listed".

East and west each show connections. Both are stopped, and the cluster is backed up and restored. East starts again, and west 12 s later. Each connection
of that time which the history lacks must lie in a listed gap. With `control` the same cluster is stopped and started."""

import calendar
import json
import shutil
import threading
import time

from lib import operator
from lib.base import CONTROL, D, P, T, must, say, spawn, until
from lib.history_rig import get, history, visit
from lib.operator import S, cli
from lib.taps import send, tap

sent, done = {}, threading.Event()


def traffic(name, net):
    for i in range(9000):
        if done.wait(0.02):
            return
        client, now = f"10.{net}.{i // 250}.{1 + i % 250}", time.time()
        send(name, [frame for _, frame in visit(0, client, "192.0.2.7")])
        sent[client] = now


def ingress(name):
    spawn(name, S, "ingest", "--dir", D, "-i", f"{name}={name}", "--ring", "32MiB", "--spool-dir", f"{T}/spool-{name}")


def stop(name):
    P[name].terminate()
    P[name].wait()


def seconds(text):
    return calendar.timegm(time.strptime(text[:19], "%Y-%m-%dT%H:%M:%S")) + float(text[19:26])


def body():
    operator.up("--shards", 16, "--history", "7d", "--tune", "archive_after_ms=1000")
    tap("west", "east", witness=False)
    for net, name in enumerate(["west", "east"], 1):
        ingress(name)
        threading.Thread(target=traffic, args=(name, net), daemon=True).start()
    time.sleep(5)
    stop("west")
    time.sleep(2)
    stop("east")
    if CONTROL:
        must(cli("down")), must(cli("up"))
    else:
        must(cli("backup", "--to", T + "/backup")), must(cli("down"))
        shutil.rmtree(D), shutil.rmtree(T + "/spool-east"), shutil.rmtree(T + "/spool-west")
        must(cli("restore", "--from", T + "/backup", "--workers", 2, "--memory", "512MiB", "--history", "7d"))
    ingress("east")
    switched = time.time() + 2
    time.sleep(12)
    ingress("west")
    time.sleep(4)
    done.set()
    due = time.time() + 7
    assert until(lambda: (history().get("stored_ns") or 0) > due * 1e9, 60, 0.5)
    answer = json.loads(get("/api/history/flows?limit=10000")[1])
    found, coverage = {it["src_ip"] for it in answer["flows"]}, answer["coverage"]
    gaps = [(seconds(it["since"]) - 0.5, seconds(it["until"]) + 0.5) for it in coverage["gaps"]]
    missing = [at for client, at in sent.items() if client not in found and at > switched]
    unlisted = [at for at in missing if not any(since <= at <= end for since, end in gaps)]
    say(f"{len(sent)} connections, {len(missing)} missing.", coverage["text"])
    assert answer["whole"] and missing
    return (
        unlisted and f"{len(unlisted)} missing connections lie in no gap, and the coverage is {coverage['share']:.2%}"
    )


operator.main(body)
