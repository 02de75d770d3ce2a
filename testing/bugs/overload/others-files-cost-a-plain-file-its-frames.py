#!/usr/bin/env python3
"""Another program leaves 100 MiB of the keepers' disks for 25 s, while a file of plain traffic with 400,000 open flows is read.
The file has no attack and no flood, so it must wait and lose nothing. control: no other program."""

import os

from lib.base import CONTROL, D, T, must, say, spawn
from lib.operator import S, init, keeper, main, ready, sh, status, tail, until, worker

KEEPERS = ("k1", "k2", "k3")
TRACE = "gen:taps=1,cut,seconds=40,rate=100k,flows=400k,attacks=none"


def body():
    init()
    for k in KEEPERS:
        os.makedirs(disk := f"{T}/data/{k}")
        must(sh("mount", "-t", "tmpfs", "-o", "size=600m", "none", disk))
        must(sh("fallocate", "-l", "1M" if CONTROL else "500M", disk + "/other"))
        keeper(k)
    worker("w")
    ready()
    ingest, floods = spawn("ingest", S, "ingest", "--dir", D, "-r", TRACE, "--wait"), set()

    def has_ended():
        floods.update(it.split(" is refused")[0] for it in status().get("problems", []) if "a flood" in it)
        return ingest.poll() is not None

    until(has_ended, 25)
    for k in KEEPERS:
        os.remove(f"{T}/data/{k}/other")
    assert until(has_ended, 90)
    say(len(floods), sorted(floods)[:5])
    return ingest.poll() and tail("ingest", 1)


main(body)
