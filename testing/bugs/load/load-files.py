#!/usr/bin/env python3
"""Two sources of rotated captures, fed file by file with --more at full speed, while ingests and nodes are killed and the rules change.   load-files.py SEED"""

import collections
import glob
import json
import os
import random
import shutil
import subprocess as sp
import sys
import threading
import time

from lib.base import LIB, main, say
from lib.checker import key, whole
from lib.record import (
    R,
    alerts,
    cli,
    commands,
    detect,
    follow,
    keepers,
    must,
    run,
    sent,
    sh,
    sig,
    start,
    status,
    thread,
    up,
    wire,
)

SEED = int(sys.argv[1])
rng, TAPS, bad = random.Random(SEED), ["east", "west"], []


def body():
    up(
        rng.choice([3, 5]),
        3,
        "--tune checkpoint_after_ms=1500 --tune file_credit_bytes=200000 --tune batch_bytes=30000 --tune snapshot_after_bytes=65536 --tune log_file_bytes=1048576",
    )
    total = sent(wire([t + ".pcap" for t in TAPS], SEED, 200, 2000, 1, 5, "rate=2k,alerts=5"))
    follow()
    for t in TAPS:
        os.mkdir(t)
        sh(f"editcap -F nsecpcap -i {rng.choice([3, 5, 7])} {t}.pcap {t}/p.pcap")
    files, stop, runs = {t: sorted(glob.glob(t + "/*")) for t in TAPS}, threading.Event(), collections.Counter()
    must("ingest", "-r", "east=" + files["east"].pop(0), "-r", "west=" + files["west"].pop(0), "--more")

    def feed(t, rng):
        for f in files[t]:
            for attempt in range(50):
                last = f == files[t][-1]
                p = run(
                    t,
                    f"ingest --dir c/access/ingress -r {t}={f} --receipt {t}.receipt {'--wait' if last else '--more'}",
                )
                try:
                    code = p.wait(rng.expovariate(8) if attempt < 3 and rng.random() < 0.5 else 120)
                except sp.TimeoutExpired:
                    p.kill()
                    code = p.wait()
                runs[code] += 1
                if code not in (0, -9):
                    bad.append((f, code, open(t + ".log").read()[-300:]))
                if code != -9 and (code or rng.random() < 0.8):
                    break
            time.sleep(rng.random() * 1.5)

    def nemesis(rng):
        while not stop.wait(rng.random() * 2):
            n, how = (
                rng.choice(keepers + ["w1", "w2", "w3"]),
                rng.choice(["KILL", "KILL", "STOP", "wipe", "all", "scale", "rules"]),
            )
            runs[how] += 1
            if how == "scale":
                cli("scale", rng.randint(1, 6))
            elif how == "rules":
                cli("rules", "apply", "--rules", rng.choice([LIB, LIB + "/tally.seine"]))
            elif how == "all":
                sig("KILL", *keepers, "w1", "w2", "w3")
                start(*keepers, "w1", "w2", "w3")
            elif how == "STOP":
                sig(how, n)
                time.sleep(2 * rng.random())
                sig("CONT", n)
            else:
                sig("KILL", n)
                how == "wipe" and n in keepers and shutil.rmtree("data-" + n)
                time.sleep(rng.random())
                start(n)
            must("keepers", "wait")

    commands.update(east=[], west=[])
    chaos = thread(nemesis, random.Random(SEED))
    [t.join() for t in [thread(feed, t, random.Random(t + str(SEED))) for t in TAPS]]
    saved = alerts()
    stop.set()
    chaos.join()
    time.sleep(2)
    s = status()
    # Each run's receipt numbers only its own file. This one stands for the whole captures, with nothing refused.
    receipts = [json.load(open(p)) for p in sorted((t + ".receipt" for t in TAPS), key=os.path.getmtime)]
    sources = [
        dict(name=x["name"], offered=total[x["name"]], accepted=total[x["name"]], promised_ns=x["promised_ns"])
        for receipt in receipts
        for x in receipt["sources"]
    ]
    json.dump({**receipts[-1], "sources": sources}, open("rules.receipt", "w"))
    ref = detect("-r", "east=east.pcap", "-r", "west=west.pcap", "--receipt", "rules.receipt")
    got, want = set(map(whole, saved)), set(map(whole, ref))
    say(dict(runs), total, f"reference {len(ref)}, log {len(saved)}")
    if got != want or len(saved) != len(ref):
        bad.append(
            (
                "missing",
                [key(a) for a in ref if whole(a) not in got][:5],
                len(want - got),
                "extra",
                [key(a) for a in saved if whole(a) not in want][:5],
                len(got - want),
            )
        )
    if [a for _, a in R["seen"]] != saved:
        bad.append("the follower differs from the log as it was when --wait returned")
    bad.extend(
        (x["name"], x["accepted"], x["refused"])
        for x in s["sources"]
        if x["accepted"] != total[x["name"]] or x["refused"]
    )
    return bad


main(body)
