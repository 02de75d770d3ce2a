#!/usr/bin/env python3
"""The history against an outside witness, which is the sender's own list of connections.

Two taps, two archivers and a bucket whose answers fail at random go through a tap's stop, a link's fall, crashes, and a
restore of the keepers from a copy. Each connection must be stored whole and once, or else lie in a listed gap. One that
was sent while its tap was captured must be stored, whatever gaps are listed, unless its frames are counted as lost.
A number is the seed of the bucket's faults."""

import calendar
import collections
import contextlib
import json
import os
import random
import shutil
import sys
import threading
import time

from lib.base import D, P, S, T, main, must, say, sh, spawn, until
from lib.history_rig import archiver, bucket, error, get, history, proxy, up, visit
from lib.local import cli, nodes, status
from lib.taps import send, tap

TAPS, PACKETS, SLACK = ("east", "west"), 5, 0.5
dice = random.Random(next((int(it) for it in sys.argv[1:] if it.isdigit()), 1))
# By client: its tap, and when it was sent. By tap: when it was not captured.
sent, blind, faults = {}, collections.defaultdict(list), collections.Counter()
is_stormy, done = threading.Event(), threading.Event()


def hook(call):
    if not is_stormy.is_set() or call.command not in ("PUT", "POST") or dice.random() > 0.1:
        return call.forward()
    kinds = (
        ["refused", "answer lost"]
        + ["failed after 200"] * call.is_copy
        + ["conflict"] * ("If-None-Match" in call.headers)
    )
    faults[kind := dice.choice(kinds)] += 1
    if kind == "answer lost":
        call.forward()
        return None
    codes = {"refused": 503, "failed after 200": 200, "conflict": 409}
    return error(codes[kind], "ConditionalRequestConflict" if kind == "conflict" else "ServiceUnavailable")


def traffic():
    for i in range(60_000):
        if done.wait(0.02):
            return
        name, client = TAPS[i % 2], f"10.1.{i // 250}.{1 + i % 250}"
        began = time.time()
        with contextlib.suppress(OSError):
            send(name, [frame for _, frame in visit(0, client, "192.0.2.7")])
        sent[client] = (name, began, time.time())


def ingress(name):
    began = time.time()
    spawn(name, S, "ingest", "--dir", D, "-i", f"{name}={name}", "--ring", "32MiB", "--spool-dir", f"{T}/spool-{name}")
    catch_up(began)


def stop(name):
    P[name].terminate()
    P[name].wait()


def catch_up(moment=None):
    """Until the open taps have passed it."""
    moment = moment or time.time()

    def is_past(it):
        return it["standing"] == "open" and it["promised_ns"] > moment * 1e9

    running = [name for name in TAPS if name in P and P[name].poll() is None]
    assert until(lambda: {it["name"] for it in status().get("sources", []) if is_past(it)} >= set(running), 90, 0.2)


@contextlib.contextmanager
def blinded(*names):
    began = time.time()
    yield
    catch_up()
    for name in names:
        blind[name].append((began - SLACK, time.time() + SLACK))


def await_records():
    """A closed connection's record is due after 5 s."""
    due = time.time() + 6
    assert until(lambda: (history().get("stored_ns") or 0) > due * 1e9, 120, 0.3), status()["problems"]


def losses():
    """By tap. A machine that is starved may refuse or drop frames, which it counts."""
    return collections.Counter({it["name"]: it["refused"] + it["kernel_drops"] for it in status()["sources"]})


def restore():
    must(cli("down"))
    for keeper in (it for it in os.listdir(T + "/copy") if it.startswith("keeper")):
        shutil.rmtree(f"{D}/data/{keeper}")
        must(sh("cp", "-a", f"{T}/copy/{keeper}", f"{D}/data/{keeper}"))
        must(sh(S, "keepers", "mark-restored", f"{D}/data/{keeper}"))
    must(cli("up"))


def storm(env):
    def start_archiver(name):
        return archiver(name, to="s3://history/site", env=env)

    start_archiver("a1"), start_archiver("a2")
    tap(*TAPS, witness=False)
    for name in TAPS:
        ingress(name)
    sender = threading.Thread(target=traffic, daemon=True)
    sender.start()
    time.sleep(2)
    must(cli("down"))
    must(sh("cp", "-a", D + "/data", T + "/copy"))
    must(cli("up"))
    catch_up()
    is_stormy.set()
    time.sleep(3)
    with blinded("west"):
        stop("west")
        P["a1"].kill()
        time.sleep(3)
        ingress("west")
    os.kill(next(it["pid"] for it in nodes().values() if it["role"] == "worker"), 9)
    must(cli("up"))
    time.sleep(3)
    with blinded("east"):
        must(sh("ip", "link", "set", "east", "down"))
        time.sleep(3)
        must(sh("ip", "link", "set", "east", "up"))
        time.sleep(1)
    time.sleep(3)
    await_records()
    is_stormy.clear()
    start_archiver("a3")

    # What is still open at the restore is lost with the cluster that had it.
    with blinded(*TAPS):
        await_records()
        listed = answer()["coverage"]["gaps"], losses()
        for name in TAPS:
            stop(name)
        restore()
        for name in TAPS:
            ingress(name)
    time.sleep(3)
    done.set()
    sender.join()
    await_records()
    return listed


def answer():
    code, text = get("/api/history/flows?limit=10000")
    assert code == 200, text
    return json.loads(text)


def seconds(text):
    return calendar.timegm(time.strptime(text[:19], "%Y-%m-%dT%H:%M:%S")) + float(text[19:26])


def body():
    bucket()
    up("--shards", 16, "--tune", "archive_after_ms=1000")
    before_restore, counted = storm(proxy(hook))
    found, packets = answer(), collections.Counter()
    assert found["whole"] and faults
    for it in found["flows"]:
        packets[it["src_ip"] if it["dest_ip"] == "192.0.2.7" else it["dest_ip"]] += (
            it["flow"]["pkts_toserver"] + it["flow"]["pkts_toclient"]
        )
    say(f"{len(sent)} connections, {len(packets)} found; {dict(faults)}.", found["coverage"]["text"])

    def meets(spans, client):
        return any(since <= sent[client][2] and sent[client][1] <= end for since, end in spans)

    def spans(gaps):
        return [(seconds(it["since"]) - SLACK, seconds(it["until"]) + SLACK) for it in gaps]

    lacking = [it for it in sent if packets[it] < PACKETS]
    # The restored cluster lists all its lost time, which must not hide a gap that was not listed before.
    restored_at = blind["east"][-1][0]

    def gaps_of(client):
        return spans(before_restore if sent[client][2] < restored_at else found["coverage"]["gaps"])

    say("Before the restore:", before_restore, f"and {counted} frames counted as lost. Blind:", dict(blind))
    captured = [it for it in lacking if not meets(blind[sent[it][0]], it)]
    # Each that is missing takes at least one of its own tap's counted frames.
    unexplained = collections.Counter(sent[it][0] for it in captured) - (counted + losses())
    wrong = {
        "were never sent, or count twice": [it for it, count in packets.items() if count > PACKETS * (it in sent)],
        "are missing in no gap": [it for it in lacking if not meets(gaps_of(it), it)],
        "were captured, and are missing": [it for it in captured if sent[it][0] in unexplained],
        "files are unread": found["coverage"]["unread"],
    }
    assert lacking and any(not meets(gaps_of(it), it) for it in sent)
    return "; ".join(
        f"{len(some)} {what}, from {some[0]} {sent.get(some[0])} to {sent.get(some[-1])}"
        for what, some in wrong.items()
        if some
    )


main(body)
