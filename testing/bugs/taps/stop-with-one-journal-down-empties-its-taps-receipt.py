#!/usr/bin/env python3
"""Receipts never step back. An ingress of several taps is restarted, and stopped again while one journal has no quorum.
The taps of that journal go back to 0 frames in its receipt. With `control` the keepers stay up."""

import itertools
import json
import time

from lib.base import CONTROL, D, S, T, main, spawn
from lib.clients import scan, up
from lib.local import sig, status
from lib.taps import veth

TAPS = ["east", "west", "north", "south"]


def run(wires):
    flags = [word for name in TAPS for word in ("-i", name)]
    ingress = spawn("tap", S, "ingest", "--dir", D, *flags, "--ring", "96MiB", "--receipt", T + "/receipt")
    time.sleep(3)
    [wire.send(frame) for wire in wires for _, frame in scan(0, 0)]
    time.sleep(0.3)
    ingress.terminate()
    code = ingress.wait(40)
    with open(T + "/receipt") as file:
        accepted = {it["name"]: it["accepted"] for it in json.load(file)["sources"]}
    print("exit", code, accepted)
    return accepted


def body():
    up("--shards", 8, "--keepers", 6, "--replicas", 3, "--journals", 2)
    wires, keepers = [veth(name) for name in TAPS], [f"keeper-{n}" for n in range(1, 7)]
    before = run(wires)
    members = {it["name"]: str(it["members"]) for it in status()["groups"]}

    def stopped(pair):
        return [group for group in ("control", "journal-0", "journal-1") if all(it in members[group] for it in pair)]

    pair = next(it for it in itertools.combinations(keepers, 2) if stopped(it) in (["journal-0"], ["journal-1"]))
    if not CONTROL:
        sig("KILL", *pair)
    after = run(wires)
    return any(after[name] < before[name] for name in TAPS) and f"the receipt went from {before} to {after}"


main(body)
