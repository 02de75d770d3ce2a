#!/usr/bin/env python3
"""Each sync on every keeper takes 82 ms, well under the 250 ms at which a disk counts as slow. A nearly idle tap's alerts must take under 2 s, as on 0.4.0.
With `control` the syncs are not delayed."""

import socket
import time

from lib.base import CONTROL, D, S, main, say, spawn
from lib.base import sh_or_124 as sh
from lib.core import cli, faulty_disk, sig, tmpfs, up, verdict
from lib.frames import frame
from lib.local import N, follow, seen, start, wait_for_taps


def body():
    tmpfs(D, "8g")  # A real sync would add to the 82 ms, and waits for what other cases write.
    up("--workers", 2)
    keepers, folders, sent = [n for n in N if "keeper" in n], [], {}
    sig("KILL", *keepers)
    for k in keepers:
        env, folder = faulty_disk(k)
        folders.append(folder)
        start(k, env=env)
    assert cli("keepers", "wait").returncode == 0
    sh("ip", "link", "add", "name", "e", "type", "veth", "peer", "name", "eo")
    [sh("ip", "link", "set", "dev", i, "arp", "off", "up") for i in ("e", "eo")]
    spawn("ingest", S, "ingest", "--dir", D, "-i", "e=e", "--ring", "96MiB")
    follow()
    wait_for_taps("e")
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    wire.bind(("eo", 0))
    [open(f + "/sync_ms", "w").write("0" if CONTROL else "82") for f in folders]
    time.sleep(2)
    for i in range(12):
        sent[src := f"10.1.{i}.1"] = time.time()
        for to in [f"10.200.{j}.9" for j in range(30)]:
            wire.send(frame(src, to, 40000, 23, 2))
            wire.send(frame(to, src, 23, 40000, 20, 0, 2))
        time.sleep(0.33)
    time.sleep(4)
    first = {a.get("src_ip"): t for t, a in reversed(seen)}
    delays = sorted(first[src] - t for src, t in sent.items())
    say(f"median {delays[6]:.2f} s, longest {delays[-1]:.2f} s;", verdict())
    return delays[6] > 2 and f"the median alert takes {delays[6]:.1f} s"


main(body)
