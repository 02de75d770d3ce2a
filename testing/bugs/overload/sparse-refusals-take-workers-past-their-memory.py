#!/usr/bin/env python3
"""Under `--memory 128MiB`, the incidents outgrow the keepers, and so a file is refused. Its 40,000 frames lie 0.2 s apart, so each leaves a blind
spot. Each shard keeps a copy of them all, and the worker nodes pass their limit by far. In `control` the frames lie close together."""

import time

from lib.base import CONTROL, T, main, say
from lib.core import cli, status, up
from lib.load_rig import contacts, list_a_threat, memory

LIMIT = 128


def ingest(count, began, per_s, first):
    return cli("ingest", "-r", contacts(T + "/a.pcap", count, began, per_s, first), "--wait").returncode


def body():
    up("--memory", f"{LIMIT}MiB")
    list_a_threat()
    began = time.time() - 60_000
    assert any(ingest(10_000, began + n * 510, 20, n * 10_000) == 3 for n in range(48)), "nothing is refused"
    before = status()["packets"]["refused"]
    assert ingest(40_000, began + 30_000, 20 if CONTROL else 5, 0) == 3
    assert status()["packets"]["refused"] == before + 40_000
    peaks = memory()
    say(peaks)
    return max(peaks.values()) > LIMIT and f"a node took {max(peaks.values())} MiB of {LIMIT}"


main(body)
