#!/usr/bin/env python3
"""`west` sees one direction of its conversations, and is taken out of service with `seine seal`. `east` is a remote mirror (VXLAN) that shows
whole SSH connections, both ways. Five guessers come before the seal, and ten from 20 s after it. No frame is lost, and `detect` names all.

`stop`: the ingress of `west` gets SIGTERM instead.
`control` leaves `west` in service."""

import sys
import time

from lib import taps
from lib.base import CONTROL, main, say
from lib.checker import key
from lib.frames import frame
from lib.record import alerts, catch_up, detect, must, procs, run, sig, status, stop_dumps, tap, until, up
from lib.rules import Cap, addr, ether, ip
from lib.rules_scenes import COLLECTOR, MIRROR, SERVER, ssh, vxlan

SIX_WRONG_PASSWORDS = ssh(
    "OpenSSH_9.2", "OpenSSH_9.2", "chacha20-poly1305@openssh.com", ">44 <44 >60 <52" + " >148 <52" * 6
)


def attack(client):
    talk = Cap("")
    talk.talk(0, addr(client), SERVER, 40000, 22, SIX_WRONG_PASSWORDS)
    return [ether(ip(MIRROR, COLLECTOR, 17, vxlan(f[14:]))) for _, _, f, _ in talk.frames]


def named(found):
    return {a["src_ip"] for a in found if key(a)[0] == "flow_guessing"}


def body():
    up(workers=1, rules="")
    tap("east", "west")
    for name in ("east", "west"):
        run(name, f"ingest --dir c/access/ingress -i {name}={name} --ring 96MiB --spool-dir spool-{name}")
    until(lambda: sum(it["promised_ns"] > (time.time() - 1) * 1e9 for it in status()["sources"]) == 2, 30, "the taps")
    time.sleep(1)
    for n in range(200):
        ends = f"10.1.0.{n + 1}", "10.2.0.1", 40000, 80
        taps.send("west", [frame(*ends, 2)] + [frame(*ends, 16, 2, 9 + ack) for ack in range(4)])
    for n in range(5):
        taps.send("east", attack(f"198.18.{n}.1"))
    time.sleep(4)
    if not CONTROL:
        sig("TERM", "west") if "stop" in sys.argv else must("seal", "west")
        procs["west"].wait(20)
    time.sleep(20)
    for n in range(10):
        taps.send("east", attack(f"198.19.{n}.1"))
        time.sleep(2)
    time.sleep(3)
    catch_up()
    assert stop_dumps() == taps.sent, "tcpdump lost frames"
    now = status()
    assert now["packets"]["accepted"] == sum(taps.sent.values()), "frames were lost"
    got, want = named(alerts()), named(detect("-r", "east=east.pcap", "-r", "west=west.pcap"))
    assert len(want) == 15, want
    say("named", len(got), "withheld", now["withheld_events"])
    return (
        got != want and f"{len(want - got)} of the 10 later guessers are never named, though every frame was accepted"
    )


main(body)
