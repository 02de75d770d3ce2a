#!/usr/bin/env python3
"""Saved alerts take about half of each keeper's disk. A keeper dies, and its replacement has an empty disk of the same size.
`keepers remove` must rebuild every replica there. With `control` that disk is larger."""

import shutil

from lib.base import CONTROL, D, T, must, say, spawn
from lib.core import tmpfs
from lib.load_rig import contacts, list_a_threat
from lib.operator import ADDRESS, S, cli, end, init, main, ready, status, until, verdict


def keeper(k, size="300m"):
    tmpfs(data := f"{T}/data/{k}", size)
    spawn(k, S, "node", "--dir", f"{D}/access/{k}", "--data", data, "--address", ADDRESS[k], "--memory", "4GiB")


def free(k):
    return shutil.disk_usage(f"{T}/data/{k}").free >> 20


def body():
    init(3)
    [keeper(k) for k in ("k1", "k2", "k3")]
    spawn("w", S, "node", "--dir", D + "/access/worker", "--name", "w", "--workers", 2, "--memory", "4GiB")
    ready()
    list_a_threat()
    for i in range(10):
        must(cli("ingest", "-r", "a=" + contacts(f"{T}/{i}.pcap", 40_000, 1.7e9 + i * 8000, 10), "--wait"))
    must(cli("grant", "keeper", "k4", "--out", D + "/access/k4"))
    keeper("k4", "900m" if CONTROL else "300m")
    assert until(lambda: len(status()["keepers"]) == 4)
    end("k3")
    removal = cli("keepers", "remove", "k3", t=30)
    say("free MiB:", free("k1"), free("k4"), verdict())
    return removal.returncode and "the alert log is never rebuilt, though it fits"


main(body)
