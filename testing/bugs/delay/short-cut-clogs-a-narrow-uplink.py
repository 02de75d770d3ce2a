#!/usr/bin/env python3
"""Five keepers. A tap ships 12 Mbit/s over an uplink of 20 Mbit/s. It is cut off for 3 s, and stays cut from its journal's leader. Its probes overtake its batches
by other detours, and each makes it send all open batches again. The uplink stays full, and alerts fall ever further behind. They must come within 15 s.
With `control` the tap reaches only that leader afterwards, so it finds no detour. With `heals` every link returns, and the fault shows in about half of the runs."""

import struct
import sys
import time

from lib.base import CONTROL, main, say
from lib.base import stop as done
from lib.checker import when
from lib.record import R, cut, follow, gid, ingest, keepers, links, sh, status, tap, thread, until, up
from lib.small import counts, scanners, send, source, syn

TEXT = b"plain words " * 83


def upload():
    began = time.time()
    for tick in range(10_000):
        if done.wait(max(0, began + tick / 100 - time.time())):
            return
        heads = [syn("10.7.0.1", "10.8.0.1", 8080, 24, 30000 + i, 1 + tick * len(TEXT), 1) for i in range(14)]
        send("east", [head[:16] + struct.pack(">H", 40 + len(TEXT)) + head[18:] + TEXT for head in heads])


def shipped():
    return int(sh("tc -s class show dev lo").split("Sent")[1].split()[0]) * 8 / 1e6


def body():
    open("r.seine", "w").write(
        'use builtin\nrule dots { on stream r"(\\.\\./){4}" from client port 8080 { alert client } }\n'
    )
    up(5, workers=1, rules="r.seine", flags="--replicas 3 --journals 1 --shards 16")
    tap("east", witness=False)
    ingest("east", "east", ring="32MiB")
    sh("ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb")
    sh("tc class add dev lo parent 1: classid 1:1 htb rate 20mbit quantum 60000")
    sh("nft 'add chain inet cut shape { type filter hook output priority 2; }'")
    sh(f"nft add rule inet cut shape ct mark {gid('east')} ct direction original meta priority set 1:1")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.2)
    thread(upload)
    time.sleep(4)
    say(f"{shipped() / 4:.1f} Mbit/s")
    leader = next(g["leader"] for g in status()["groups"] if g["name"] == "journal-0")
    if CONTROL:
        cut([("east", k) for k in keepers if k != leader])
    elif "heals" not in sys.argv:
        cut([("east", leader)])
    cure = cut(links("east"))
    time.sleep(3)
    cure()
    for _ in range(8):
        before = shipped()
        time.sleep(5)
        behind = time.time() - when(R["seen"][-1][1])
        say(f"{(shipped() - before) / 5:.1f} Mbit/s, the last alert is {behind:.1f} s old", counts("east"))
    say(status()["problems"])
    delay = max(behind, *(at - when(alert) for at, alert in R["seen"]))
    return delay > 15 and f"alerts were {delay:.1f} s late"


main(body)
