#!/usr/bin/env python3
"""Random operator commands, alone and two at once, on a cluster from `seine up` with two live taps.   load-local.py [SEED] [SECONDS]"""

import json
import os
import random
import sys
import time
import traceback

from lib import checker
from lib.base import LIB, T, main, say
from lib.base import stop as done
from lib.record import (
    T0,
    R,
    alerts,
    cli,
    detect,
    follow,
    must,
    procs,
    run,
    sent,
    sh,
    sig,
    status,
    stop_dumps,
    tap,
    thread,
    until,
    wire,
)

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
rng, TAPS = random.Random(SEED), ["east", "west"]


def nodes(role):
    return [n for n in json.load(open("c/nodes.json")) if n["role"] == role]


def restart(f):
    cli("restart")


def scale(f):
    f["who"] = n = rng.choice([1, 2, 5, 9, "1..8", "3..12"])
    cli("scale", n)


def replace(f):
    cli("keepers", "add")
    f["who"] = k = rng.choice(nodes("keeper"))["name"]
    cli("keepers", "remove", k)


def rules(f):
    cli("rules", "apply", "--set", f"address_scan.threshold={rng.randint(20, 30)}")


def down_up(f):
    f["outage"] = True
    cli("down")
    time.sleep(rng.random() * 3)
    cli("up")


def kill_up(f):
    n = rng.choice(nodes(rng.choice(["keeper", "worker"])))
    f["who"] = [n["name"], how := rng.choice(["up", "restart"])]
    os.kill(n["pid"], 9)
    time.sleep(rng.random() * 3)
    cli(how)


def fault(g):
    f = dict(name=g.__name__, start=time.time(), end=1e12)
    R["faults"].append(f)
    try:
        g(f)
    except Exception:
        R["notes"].append("harness: " + traceback.format_exc()[-300:])
    f["end"] = time.time()
    say("o_" + f["name"], f.get("who", ""), f"from {f['start'] - T0:.1f}")


def watch():
    while not done.wait(0.7):
        asked, s = time.time(), status()
        s and R["polls"].append(
            dict(
                asked=asked,
                at=time.time(),
                keeper="",
                **{f: s.get(f) for f in ("keeping_up", "packets")},
                named_problems=s.get("named_problems", []),
            )
        )


def body():
    say(T)
    sh("ip link set lo up")
    must("up", "--workers", 4, "--memory", "1GiB", "--shards", 64, "--rules", LIB + "/tally.seine")
    R.update(t0=T0, shift=0)
    tap(*TAPS)
    for role in ("ingress", "reader"):
        must("grant", role, role, "--out", "c/access/" + role)
    run(
        "in",
        "ingest --dir c/access/ingress -i east=east -i west=west --ring 96MiB --spool-dir spool --receipt all.receipt",
    )
    until(lambda: len(status().get("sources", [])) == 2, 20, "sources")
    follow()
    run("forward", "forward --dir c/access/reader --to eve.json")
    thread(watch)
    time.sleep(1)
    w = wire(TAPS, SEED, SECONDS + 150, 2000, 1, 5, "rate=2k,alerts=5")
    R["began"] = time.time()
    time.sleep(3)
    while time.time() < R["began"] + SECONDS:
        g = rng.choice([restart, scale, scale, replace, rules, down_up, kill_up])
        ts = [thread(fault, g)]
        if g not in (down_up, kill_up) and rng.random() < 0.4:
            time.sleep(rng.random())
            ts.append(thread(fault, rng.choice([h for h in (restart, scale, replace, rules) if h != g])))
        [t.join() for t in ts]
        time.sleep(rng.random() * 3)
    R["ended"] = time.time()
    w.terminate()
    R["sent"] = sent(w)
    assert stop_dumps() == R["sent"], "tcpdump lost frames"
    until(lambda: status().get("saved_ns", 0) > (R["ended"] + 4) * 1e9, 40)
    sig("TERM", "in")
    R["exits"].append(("in", procs["in"].wait(60), [0]))
    time.sleep(2)
    R.update(
        status=status(),
        saved=alerts(),
        receipt=json.load(open("all.receipt")),
        forwarded=[json.loads(line) for line in open("eve.json")],
    )
    done.set()
    R["references"] = dict(plain=detect("-r", "east=east.pcap", "-r", "west=west.pcap", "--receipt", "all.receipt"))
    json.dump(R, open("record.json", "w"))
    bad, summary = checker.check(R)
    say(summary)
    return "".join("\n  " + b for b in bad)


main(body)
