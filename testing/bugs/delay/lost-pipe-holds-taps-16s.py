#!/usr/bin/env python3
"""A killed pipe or file ingest must not hold a live tap's alerts for over 15 s.

A tap sees a scan every 0.2 s. A pipe that gets a frame every 20 ms is ingested beside it, and its ingest is killed. Provisional alerts count,
except with `saved`, and with `tuned`, which sets a deadline of 13 s. With `control` nothing is killed, and the limit is 2 s.
"""

import json
import socket
import subprocess as sp
import sys
import threading
import time

from lib.base import CONTROL, D, S, main, spawn
from lib.clients import scan, up
from lib.frames import HEADER, frame, records
from lib.local import expect
from lib.taps import veth


def body():
    up(*["--tune", "leave_source_after_ms=13000"] * ("tuned" in sys.argv))
    wire = veth("east")
    spawn("tap", S, "ingest", "--dir", D, "-i", "east", "--ring", "96MiB")
    time.sleep(2)
    expect("west")
    flags = [] if sys.argv[1:] else ["--provisional"]
    follow, seen, sent = spawn("follow", S, "alerts", "--dir", D, "--follow", *flags, stdout=sp.PIPE), {}, {}
    threading.Thread(
        target=lambda: [seen.setdefault(json.loads(line)["src_ip"], time.time()) for line in follow.stdout], daemon=True
    ).start()
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER)
    began = time.time()
    ticks = 1300
    for tick in range(ticks):
        time.sleep(max(0, began + tick / 50 - time.time()))
        if tick % 10 == 0 and tick < ticks - 150:
            frames = scan(0, tick)
            [wire.send(f) for _, f in frames]
            sent[socket.inet_ntoa(frames[0][1][26:30])] = time.time()
        if tick == 250 and not CONTROL:
            pipe.kill()
            pipe.wait()
        if pipe.poll() is None:
            pipe.stdin.write(records([(time.time(), frame("10.8.8.8", "10.8.8.9", 999, 80, 16))]))
    delays = [seen.get(s, time.time()) - t for s, t in sent.items() if t > began + 2]
    assert len(delays) > 30
    limit = 2 if CONTROL else 15
    print(f"{len(delays)} alerts, the slowest after {max(delays):.2f} s")
    return max(delays) > limit and f"{sum(d > limit for d in delays)} alerts took over {limit} s"


main(body)
