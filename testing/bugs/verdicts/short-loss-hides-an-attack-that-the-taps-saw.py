#!/usr/bin/env python3
"""Requests pass one tap and answers another. A small loss on the second hides a whole attack, which 0.7.0 names.

`flood`: that ingress is stopped for 3 s, in which a bot begins a UDP flood. It goes on for 20 s after the loss, and is never named.
`guess`: the tap drops one unrelated frame every 2 s. A guesser of whom only the server's 40 refusals show is not named.
`look-up`: the same drops. A subscriber with no clients looks up a listed name without recursion, and is not named.
The control has no loss.   flood|guess|look-up [control]"""

import sys
import threading
import time

from lib import live
from lib.base import CONTROL, T, main, must, say, until
from lib.field_rig import query, record, response
from lib.hiding import HIDDEN_LENGTH, hide_frames
from lib.local import cli, meta, parse, source, status, up
from lib.record_rig import talk, udp
from lib.taps import tap

FLOOD, GUESS = not {"guess", "look-up"} & {*sys.argv}, "guess" in sys.argv
HOST, NAME = "10.4.0.1", "a.evil.example"


def frames():
    web = [(0, b"\x17\3\3\0\1a", 0.02), (1, b"\x17\3\3\0\1b", 0.02)]
    out = [x for i in range(1400) for x in talk(i / 50, f"10.0.1.{i % 200 + 1}", "198.51.100.1", 20000 + i, 443, web)]
    if FLOOD:
        return out + [(5 + i / 1500, 0, udp(HOST, "203.0.113.9", 40000, 7000, b"x" * 20)) for i in range(23 * 1500)]
    for i in range(40 * GUESS):
        lines = [(1, b"220 x"), (0, b"USER root"), (1, b"331 p"), (0, b"PASS p%d" % i), (1, b"530 Login incorrect.")]
        turns = [(side, text + b"\r\n", 0.02) for side, text in lines]
        out += [x for x in talk(6 + i / 2, HOST, "10.0.0.21", 30000 + i, 21, turns) if x[1]]
    if not GUESS:
        answer = response(1, NAME, [record(NAME, 1, b"\1" * 4)], flags=0x8400)
        out += [(21, 0, udp(HOST, "192.0.2.1", 30000, 53, query(1, NAME, recursive=False)))]
        out += [(21.02, 1, udp("192.0.2.1", HOST, 53, 30000, answer))]
    lost = udp("10.9.9.1", "10.9.9.2", 1, 2).ljust(HIDDEN_LENGTH, b"\0")
    return out + [(0.2 + i * 2, 1, lost) for i in range(14) if not CONTROL]


def traffic(timed):
    began = time.time()
    for at, side, frame in timed:
        if (ahead := began + at - time.time()) > 0.002:
            time.sleep(ahead)
        live.send("west" if side else "east", [frame])


def body():
    up("--network", "ours=10.0.0.0/8")
    with open(T + "/feed", "w") as file:
        file.write("evil.example\n")
    must(cli("lists", "load", "threats", T + "/feed"))
    timed = sorted(frames())
    tap("east", "west", witness=False)
    FLOOD or hide_frames("west")
    ingress = {n: live.ingest(n, n) for n in ("east", "west")}
    live.await_sources("east", "west")
    (sender := threading.Thread(target=traffic, args=(timed,), daemon=True)).start()
    if FLOOD and not CONTROL:
        time.sleep(4)
        ingress["west"].terminate()
        ingress["west"].wait(20)
        time.sleep(3)
        live.ingest("west", "west")
    sender.join()
    ended = time.time()
    assert until(lambda: status().get("saved_ns", 0) > (ended + 3) * 1e9, 30, 0.3), "the cluster is behind"
    say({k: source("west")[k] for k in ("accepted", "kernel_drops", "missed")})
    say(rules := {meta(a, "rule") for a in parse(must(cli("alerts")).stdout) if a["src_ip"] == HOST})
    return not rules and "the attacker is not named"


main(body)
