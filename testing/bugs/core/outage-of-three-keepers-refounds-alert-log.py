#!/usr/bin/env python3
"""Default settings and three replicas. A cluster has grown from three keepers to nine, so its alert log has moved off its founders.
The three keepers that hold it lose power for 70 s, and come back with intact disks. Meanwhile control has placed the log on three
spares, which are its founders. They found it afresh, and the real copies are deleted when their keepers return.
Which spares are chosen depends on the hashes of the keepers' names. Argument: `control` ends the outage after 20 s."""

import time

from lib.base import CONTROL, S, T, main, say
from lib.core import cli, log, sig, status, up, verdict
from lib.local import N, parse, start


def members():
    return {g["name"]: sorted(int(m[7:]) for m in g["members"]) for g in status().get("groups", [])}


def grow(*numbers):
    for number in numbers:
        name = f"keeper-{number}"
        r = cli("grant", "keeper", name, "--out", f"{T}/{name}")
        assert r.returncode == 0, r.stderr
        N[name] = dict(
            data_dir=f"{T}/data-{name}",
            command=[
                S,
                "node",
                "--dir",
                f"{T}/{name}",
                "--data",
                f"{T}/data-{name}",
                "--address",
                f"127.0.0.1:{7400 + number}",
                "--memory",
                "1GiB",
            ],
        )
    start(*(f"keeper-{number}" for number in numbers))
    last, since = None, time.time()
    while time.time() - since < 3:
        groups = status()["groups"]
        now = [g["members"] for g in groups]
        time.sleep(0.3)
        if now != last or any(g["rebuilding"] for g in groups):
            last, since = now, time.time()


def body():
    # A global counter ages the store quickly. A young one would raise all its alerts again, which only rewrites the log.
    open(T + "/r.seine", "w").write(
        'use builtin\nrule busy { table n: counter within window  on packet { n.add()  if n.count >= 9_000_000 { alert "all" } } }\n'
    )
    up("--workers", 2, "--rules", T + "/r.seine")
    r = cli("ingest", "-r", "gen:rate=20k,seconds=100", "--wait")
    assert r.returncode == 0, r.stderr
    before = parse(cli("alerts").stdout)
    grow(4, 5, 6)
    grow(7, 10, 12)
    assert cli("keepers", "wait").returncode == 0
    say("saved", len(before), members())
    rack = [f"keeper-{number}" for number in members()["alert-log"]]
    sig("KILL", *rack)
    time.sleep(20 if CONTROL else 70)
    say("in the outage:", members())
    start(*rack)
    time.sleep(15)
    r = cli("alerts")
    after = parse(r.stdout)
    say("alerts:", len(after), "exit", r.returncode, "| status:", verdict())
    say(
        "deleted their copy:",
        [k for k in rack if any("deleting a replica" in line and "alert-log" in line for line in log(k).split("\n"))],
    )
    return after != before and f"the log had {len(before)} saved alerts and now has {len(after)}"


main(body)
