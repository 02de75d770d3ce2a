#!/usr/bin/env python3
"""Random faults and operator commands on a cluster under load. It records what all clients get back, and lib/checker.py judges that.
load.py [seed=1] [seconds=120] [keepers=3] [rate=2000] [gen=rate=2k] [mode=live|file] [lossy=0] [only=a,b] [init='--journals 2'] [both=0.4]
        [taps=2] [ingest='--spool 64KiB'] [ring=96MiB] [memory=128MiB]        KEEP=1 or KEEP=bad keeps the folder with record.json."""

import glob
import json
import os
import random
import shutil
import subprocess as sp
import sys
import time
import traceback

from lib import checker
from lib.base import LIB, T, main, say
from lib.base import stop as done
from lib.record import (
    MEMORY,
    T0,
    R,
    alerts,
    cli,
    commands,
    cut,
    detect,
    follow,
    ingest,
    keeper,
    keepers,
    leader,
    links,
    must,
    poll,
    poll_metrics,
    port,
    procs,
    read_api,
    run,
    sent,
    sh,
    sig,
    start,
    status,
    stop_dumps,
    tap,
    thread,
    until,
    up,
    wire,
)

A = dict(
    seed=1,
    seconds=120,
    keepers=3,
    rate=2000,
    gen="rate=2k,alerts=5",
    mode="live",
    lossy=0,
    only="",
    init="",
    both=0.4,
    uneven=1,
    taps=2,
    rest=4.0,
    reads=5.0,
    ingest="",
    ring="96MiB",
    memory="",
)
for a in sys.argv[1:]:
    k, v = a.split("=", 1)
    A[k] = type(A[k])(v)
rng, TAPS, LIVE = random.Random(A["seed"]), ["east", "west", "north", "south"][: A["taps"]], A["mode"] == "live"
writers, serial, workers, members = {}, iter(range(1, 9999)), ["w1", "w2", "w3"], []


def span(most=8):
    return rng.choice([0.05, 0.3, 0.9, 1.4, 2.2, 3.5, 5, most])


def victims():
    first = (
        leader(rng.choice(["control", "control", "journal", "partition", "central", "alert", "vault"])) or members[0]
    )
    return [first if first in members else members[0]] + (
        [rng.choice([k for k in members if k != first])]
        if A["keepers"] == 5 and "--replicas" not in A["init"] and rng.random() < 0.5
        else []
    )


def hold(cure, most=8):
    time.sleep(span(most))
    cure()


def whole():
    cli("keepers", "wait", t=60)


def k_kill(f):
    f["who"] = v = victims()
    sig("KILL", *v)
    hold(lambda: start(*v))
    whole()


def k_term(f):
    f["who"] = v = victims()
    sig("TERM", *v)
    [procs[k].wait() for k in v]
    hold(lambda: start(*v))
    whole()


def k_pause(f):
    f["who"] = v = victims()
    sig("STOP", *v)
    hold(lambda: sig("CONT", *v), 18)
    whole()


def k_cut(f):
    f["who"] = v = victims()
    hold(cut([line for k in v for line in links(k)], rng.choice(["drop", "reject with tcp reset"])), 18)
    whole()


def k_from_peers(f):
    f["who"] = v = victims()
    hold(cut([line for k in v for line in links(k, keepers)]), 18)
    whole()


def k_from_one(f):
    f["who"] = v = victims()[:1]
    v.append(rng.choice([k for k in members if k != v[0]]))
    c = cut(links(v[0], v))
    time.sleep(rng.choice([3, 18]))
    c()
    whole()


def k_from_clients(f):
    f["who"] = v = victims()[:1]
    c = cut([(n, v[0]) for n in commands if n not in keepers])
    time.sleep(rng.choice([3, 18]))
    c()


def k_no_in(f):
    f["who"] = v = victims()[:1]
    c = cut([(n, v[0]) for n in commands])
    time.sleep(rng.choice([3, 18]))
    c()
    whole()


def k_no_out(f):
    f["who"] = v = victims()[:1]
    c = cut([(v[0], k) for k in keepers])
    time.sleep(rng.choice([3, 18]))
    c()
    whole()


def k_mute(f):
    f["who"] = v = victims()[:1]
    a, b = rng.sample(["original", "reply"], 2)
    c = cut([(v[0], k) for k in keepers], side=a)
    hold(cut([(n, v[0]) for n in commands], side=b), 18)
    c()
    whole()


def k_wipe(f):
    f["who"] = v = victims()
    sig("KILL", *v)
    [shutil.rmtree("data-" + k) for k in v]
    hold(lambda: start(*v))
    whole()


def k_rollback(f):
    f["who"] = v = victims()[:1]
    k = v[0]
    if not os.path.exists("old-" + k):
        sig("STOP", k)
        sh(f"cp -a data-{k} old-{k}")
        sig("CONT", k)
        time.sleep(4)
    sig("KILL", k)
    sh(f"rm -rf data-{k}; mv old-{k} data-{k}")
    hold(lambda: start(k))
    whole()


def starve(names, seconds):
    end, off = time.time() + seconds, rng.choice([0.2, 0.45, 0.7, 1.2])
    while time.time() < end:
        sig("STOP", *names)
        time.sleep(off)
        sig("CONT", *names)
        time.sleep(0.03)


def k_starve(f):
    f["who"] = v = victims()[:1]
    starve(v, 12)
    whole()


def k_all(f):
    f["outage"] = True
    sig("KILL", *members)
    time.sleep(span(18))
    [(start(k), time.sleep(rng.random())) for k in rng.sample(members, len(members))]
    f["over"] = time.time()
    whole()


def k_most(f):
    f["outage"] = True
    f["who"] = v = rng.sample(members, len(members) // 2 + 1)
    sig("STOP", *v)
    hold(lambda: sig("CONT", *v), 18)
    whole()


def k_replace(f):
    k, old = f"k{len(keepers) + 1}", victims()[0]
    f["who"] = [old, k]
    must("grant", "keeper", k, "--out", f"c/access/{k}")
    keeper(k, f"--address 127.0.0.1:{port(k)}")
    members.append(k)
    thread(poll, k)
    reseed([f"127.0.0.1:{port(k)}"])
    until(lambda: any(x["name"] == k for x in status().get("keepers", [])), 30)
    rng.random() < 0.5 and sig("KILL", old)
    cli("keepers", "remove", old)
    members.remove(old)
    sig("KILL", old)
    shutil.rmtree("data-" + old)
    whole()


def reseed(seeds):
    for c in glob.glob("c/**/cluster.json", recursive=True):
        j = json.load(open(c))
        j["seeds"] += seeds
        json.dump(j, open(c + "~", "w"))
        os.rename(c + "~", c)


def k_move(f):
    f["who"] = k = victims()[0]
    at = f"127.0.0.{next(serial) % 200 + 2}:{port(k)}"
    sig("KILL", k)
    time.sleep(span(2))
    reseed([at])
    commands[k] = commands[k][:9] + ["--address", at]
    start(k)
    whole()


def k_presume(f):
    f["outage"] = True
    f["who"] = gone, *again = rng.sample(members, rng.choice([2, len(members)]))
    sig("KILL", gone)
    time.sleep(span(2))
    sig("KILL", *again)
    start(*again)
    time.sleep(2)
    cli("keepers", "presume-lost", gone, "--disks-are-intact")
    time.sleep(span())
    rng.random() < 0.5 and shutil.rmtree("data-" + gone)
    start(gone)
    whole()


def w_kill(f):
    f["who"] = v = rng.sample(workers, rng.choice([1, 2]))
    sig("KILL", *v)
    hold(lambda: start(*v))


def w_all(f):
    f["outage"] = True
    sig("KILL", *workers)
    hold(lambda: start(*workers))


def w_term(f):
    f["who"] = v = [rng.choice(workers)]
    sig("TERM", *v)
    R["exits"].append((v[0], procs[v[0]].wait(90), [0]))
    hold(lambda: start(*v))


def w_pause(f):
    f["who"] = v = [rng.choice(workers)]
    sig("STOP", *v)
    hold(lambda: sig("CONT", *v))


def w_starve(f):
    f["who"] = v = [rng.choice(workers)]
    starve(v, 12)


def w_cut(f):
    f["who"] = v = [rng.choice(workers)]
    hold(cut(links(v[0])))


def w_part(f):
    f["who"] = v = [rng.choice(workers), *rng.sample(members, rng.choice([1, 2]))]
    c = cut([(v[0], k) for k in v[1:]])
    time.sleep(rng.choice([3, 18]))
    c()


def o_scale(f):
    f["who"] = n = rng.choice([1, 2, 3, 4, 6, "1..6", "2..4"])
    cli("scale", n)


def o_rules(f):
    f["who"] = s = rng.choice(
        [
            f"address_scan.threshold={rng.randint(20, 30)}",
            f"port_scan.threshold={rng.randint(20, 30)}",
            f"address_scan.window={rng.choice([30, 60])}",
            f"slow_scan.enabled={rng.choice(['true', 'false'])}",
        ]
    )
    cli("rules", "apply", "--set", s)


def o_rules_needs(f):
    f["who"] = n = rng.choice([1, 2])
    cli("rules", "apply", "--rules", LIB if n == 2 else LIB + "/tally.seine")


def o_forward(f):
    rng.random() < 0.5 and os.path.exists("eve.json") and os.rename("eve.json", f"eve.json-{next(serial):04}")
    sig("KILL", "forward")
    hold(lambda: start("forward"), 1)


def writer(t, flags=""):
    n = f"{t}{next(serial)}"
    ingest(n, t, flags + " " + A["ingest"], A["ring"]) if LIVE else run(
        n,
        f"ingest --dir c/access/ingress -r {t}={t}.pcap --pace realtime --pace-from 1799063997={R['shift'] + 1799063997} --receipt {n}.receipt --wait {flags}",
    )
    return n


def gone(n, codes):
    try:
        R["exits"].append((n, procs[n].wait(60), codes))
    except sp.TimeoutExpired:
        R["exits"].append((n, "still runs", codes))
        sig("KILL", n)


def i_handover(f):
    f["who"] = t = rng.choice(TAPS)
    old, writers[t] = writers[t], writer(t)
    gone(old, [0] if LIVE else [0, 1])


def i_standby(f):
    t = rng.choice(TAPS)
    old, spare = writers[t], writer(t, "--standby")
    time.sleep(3)
    how = rng.choice(["KILL", "TERM", "STOP"])
    f["who"] = [t, how]
    sig(how, old)
    if how == "STOP":
        time.sleep(span())
        sig("CONT", old)
    time.sleep(span())
    writers[t] = writer(t)
    time.sleep(6)
    sig("TERM", spare)
    gone(spare, [0, 1, 3, -15] if not LIVE else [0])
    gone(old, [-9, 0, 1] if LIVE else [-9, -15, 0, 1])


def i_pause(f):
    f["who"] = v = [writers[rng.choice(TAPS)]]
    sig("STOP", *v)
    hold(lambda: sig("CONT", *v))


def i_cut(f):
    f["who"] = v = [writers[rng.choice(TAPS)]]
    hold(cut(links(v[0])), 10)


def i_long(f):
    f["who"] = v = [writers[rng.choice(TAPS)], rng.random() < 0.5]
    cure = cut(links(v[0])) if v[1] else (sig("STOP", v[0]), lambda: sig("CONT", v[0]))[1]
    time.sleep(rng.uniform(11.3, 11.9))
    cure()
    time.sleep(2)


def i_part(f):
    f["who"] = v = [writers[rng.choice(TAPS)], *rng.sample(members, rng.choice([1, 2]))]
    c = cut([(v[0], k) for k in v[1:]])
    time.sleep(rng.choice([3, 18]))
    c()


def x_crash(f):
    f["who"] = t = rng.choice(TAPS)
    f["loses"] = [t] * LIVE
    f["outage"] = not LIVE
    sig("KILL", writers[t])
    time.sleep(span(16))
    writers[t] = writer(t)
    time.sleep(2)


def x_stop(f):
    f["who"] = t = rng.choice(TAPS)
    f["loses"] = [t] * LIVE
    f["outage"] = not LIVE
    sig("TERM", writers[t])
    gone(writers[t], [0, 3] if LIVE else [0, 1, 3, -15])
    time.sleep(span(16))
    writers[t] = writer(t)
    time.sleep(2)


def x_away(f):
    f["who"] = t = rng.choice(TAPS)
    f["loses"] = [t] * LIVE
    f["outage"] = not LIVE
    c = cut(links(writers[t]))
    time.sleep(rng.uniform(12, 20))
    c()
    time.sleep(2)


def x_seal(f):
    f["who"] = t = rng.choice(TAPS)
    f["loses"] = [t]
    cli("seal", t)
    time.sleep(span())
    if procs[writers[t]].poll() is not None:
        writers[t] = writer(t)
        time.sleep(2)


def fault(g):
    f = dict(name=g.__name__, start=time.time(), end=1e12)
    R["faults"].append(f)
    try:
        g(f)
    except Exception:
        R["notes"].append("harness: " + traceback.format_exc()[-400:])
    f["end"] = time.time()
    say(f["name"], f.get("who", ""), f"from {f['start'] - T0:.1f}")


def body():
    say(A, T)
    MEMORY[:] = [A["memory"]] * 2 if A["memory"] else MEMORY
    up(A["keepers"], 3, A["init"])
    members.extend(keepers)
    R.update(t0=T0, shift=0, expected_kinds=["worker_node_down", "short_of_workers"])
    traffic = dict(seed=A["seed"], rate=A["rate"], uneven=A["uneven"], gen=A["gen"], reads=A["reads"])
    if LIVE:
        tap(*TAPS)
    else:
        R["sent"] = sent(wire([t + ".pcap" for t in TAPS], seconds=A["seconds"] + 35, **traffic))
        R["shift"] = int(time.time()) + 2 - 1799063997
    for t in TAPS:
        writers[t] = writer(t)
    until(lambda: len(status().get("sources", [])) == len(TAPS), 20, "sources")
    follow()
    run("forward", "forward --dir c/access/reader --to eve.json")
    thread(read_api, "any", lambda: random.choice(members), 50)
    thread(poll_metrics, lambda: random.choice(members))
    for k in members:
        thread(read_api, k, lambda k=k: k)
        thread(poll, k)
    time.sleep(1)
    w = LIVE and wire(TAPS, seconds=A["seconds"] + 150, **traffic)
    R["began"] = time.time()
    time.sleep(4)
    kinds = [
        g
        for n, g in globals().items()
        if n[:2] in ("k_", "w_", "o_", "i_") + ("x_",) * A["lossy"]
        and (LIVE or n != "x_seal")
        and (not A["only"] or n.startswith(tuple(A["only"].split(","))))
    ] + [o_rules, o_scale] * (not A["only"])
    while kinds and time.time() < R["began"] + A["seconds"]:
        g = rng.choice(kinds)
        ts = [thread(fault, g)]

        def side(g):
            return g.__name__[0].replace("x", "i")

        if rng.random() < A["both"] and (rest := [h for h in kinds if side(h) != side(g)]):
            time.sleep(rng.choice([0, 0.2, 1, 2.5]))
            ts.append(thread(fault, rng.choice(rest)))
        [t.join() for t in ts]
        time.sleep(rng.uniform(0, A["rest"]))
        for n in members + workers + ["follow", "forward"] + list(writers.values()) * LIVE:
            if procs[n].poll() is not None:
                R["notes"].append(
                    f"{n} ended by itself with {procs[n].returncode} at {time.time() - T0:.0f}: {open(n + '.log').read()[-300:]}"
                )
                start(n)
    time.sleep(max(4, R["began"] + A["seconds"] - time.time()))
    R["ended"] = time.time()
    if LIVE:
        w.terminate()
        R["sent"] = sent(w)
        assert stop_dumps() == R["sent"], "tcpdump lost frames"
        until(lambda: status().get("saved_ns", 0) > (R["ended"] + 8) * 1e9, 40)
        sig("TERM", *writers.values())
    for n in writers.values():
        gone(n, [0, 3])
    time.sleep(3)
    R["status"] = status()
    R["saved"] = kept = alerts()
    time.sleep(1)
    done.set()
    if "retain" in A["init"]:
        R["saved"] = [a for _, a in R["seen"]][: -len(kept)] + kept
        R["api"] = dict(any=[])
        say("kept", len(kept))
    R["forwarded"] = [
        json.loads(line) for p in sorted(glob.glob("eve.json-*")) + glob.glob("eve.json") for line in open(p)
    ]
    receipts = [json.load(open(n + ".receipt")) for n in writers.values()]
    R["receipt"] = receipt = {**receipts[-1], "sources": [s for x in receipts for s in x["sources"]]}
    json.dump(receipt, open("all.receipt", "w"))
    json.dump(
        {
            **{k: v for k, v in receipt.items() if k != "absences"},
            "sources": [{**s, "refusals": [], "blind_spots": []} for s in receipt["sources"]],
        },
        open("rules.receipt", "w"),
    )
    sources = [x for t in TAPS for x in ("-r", f"{t}={t}.pcap")]
    changed = any(f["name"].startswith("o_rules") for f in R["faults"])
    R["references"] = dict(
        plain=detect(*sources, *(["--receipt", "rules.receipt"] if changed else ["--rules", LIB + "/tally.seine"])),
        receipt=detect(*sources, "--receipt", "all.receipt"),
    )
    R["notes"] += ["C7 panic in " + p for p in glob.glob("*.log") if "panicked" in open(p, errors="replace").read()]
    json.dump(R, open("record.json", "w"))
    bad, summary = checker.check(R)
    say(summary)
    return "".join("\n  " + b for b in bad)


main(body)
