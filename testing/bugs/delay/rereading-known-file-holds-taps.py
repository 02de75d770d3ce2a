#!/usr/bin/env python3
"""An ingest that only rereads a known file holds all live taps' alerts for as long as that takes, past the 13 s.

A long file has been ingested whole. Later a tap sees a scan every 0.2 s, and the same file is given again, which has no frame to
offer. No alert may take over 15 s. `control` does not give it again.
"""

import gzip
import json
import socket
import subprocess as sp
import threading
import time

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.clients import T0, ingest, scan, up
from lib.frames import HEADER, records
from lib.local import wait_for_taps
from lib.taps import veth


def body():
    up()
    big = T + "/big.pcap.gz"
    member = gzip.compress(records([(T0, b"\xff" * 6 + b"\4" * 6 + b"\x08\x06" + bytes(1400))] * 20000), 6)
    with open(big, "wb") as f:
        f.write(gzip.compress(HEADER))
        [f.write(member) for _ in range(10 if CONTROL else 2500)]
    assert ingest("-r", big, "--wait", t=150).returncode == 0
    wire = veth("east")
    spawn("tap", S, "ingest", "--dir", D, "-i", "east", "--ring", "96MiB")
    wait_for_taps("east")
    follow, seen, sent = spawn("follow", S, "alerts", "--dir", D, "--follow", stdout=sp.PIPE), {}, {}
    threading.Thread(
        target=lambda: [seen.setdefault(json.loads(line)["src_ip"], time.time()) for line in follow.stdout], daemon=True
    ).start()
    p = spawn("again", *(["sleep", 10] if CONTROL else [S, "ingest", "--dir", D, "-r", big]))
    for n in range(500):
        if p.poll() is not None:
            break
        frames = scan(0, n)
        [wire.send(f) for _, f in frames]
        sent[socket.inet_ntoa(frames[0][1][26:30])] = time.time()
        time.sleep(0.2)
    time.sleep(4)
    delays = [seen[s] - t for s, t in sent.items() if s in seen]
    assert len(delays) > 10
    print(f"{log('again').strip()}\n{len(delays)} alerts of {len(sent)}, the slowest after {max(delays):.1f} s")
    return max(delays) > 15 and f"{sum(d > 15 for d in delays)} alerts took over 15 s"


main(body)
