#!/usr/bin/env python3
"""docs/backup.md: when files are ingested again after a restore, "incidents count neither alerts nor attempts twice" (A17, O5).

By default a sweep spans three rotated files. The backup has two. After the restore the second and the third are ingested.
With `taps`, a scanner probes one server behind each of two taps. The backup has only east. After the restore both are ingested.
With `control` the sweep's files are all ingested again, and the scanner's server behind west comes in a later window."""

import json
import os
import sys

from lib.base import CONTROL, T, must, say
from lib.frames import frame, pcap, scan
from lib.operator import S, cli, main, sh, up

MINUTE, R, WHO = 1_700_000_040, T + "/restored", "10.1.0.1"


def tick(at):
    return at, frame("10.9.9.9", "10.9.9.8", 1, 2, 16)


def sweep():
    probes = [(MINUTE + 30.25 + i / 2, it) for i, it in enumerate(scan(WHO, 130))]
    os.mkdir(T + "/all"), os.mkdir(T + "/backed"), os.mkdir(T + "/again")
    for nth, (start, end) in enumerate([(0, 50), (50, 85), (85, 120)]):
        frames = [it for it in probes if start <= it[0] - MINUTE < end] + [tick(MINUTE + 119)] * (nth == 2)
        for folder in ["all"] + ["backed"] * (nth < 2) + ["again"] * (nth > 0 or CONTROL):
            pcap(f"{T}/{folder}/{nth}.pcap", frames)
    return [["-r", f"east={T}/{it}"] for it in ("all", "backed", "again")]


def taps():
    def ports(name, server, at):
        probes = [(at + i / 50, frame(WHO, server, 40000, 1 + i, 2)) for i in range(200)]
        return [
            "-r",
            f"{name}=" + pcap(f"{T}/{name}.pcap", sorted(probes + [tick(MINUTE + it) for it in range(0, 200, 20)])),
        ]

    east, west = ports("east", "10.200.0.1", MINUTE + 20), ports("west", "10.200.0.2", MINUTE + (130 if CONTROL else 5))
    return east + west, east, east + west


def incident(text):
    return next(it for it in json.loads(text) if it["source"] == WHO)


def body():
    whole, backed, again = taps() if "taps" in sys.argv else sweep()
    up("--shards", 8)
    must(cli("ingest", *backed, "--wait"))
    before = incident(must(cli("incidents", "--json")).stdout)
    must(cli("backup", "--to", T + "/backup"))
    must(cli("down"))
    must(cli("restore", "--from", T + "/backup", "--workers", 2, "--memory", "512MiB", d=R))
    must(cli("ingest", *again, "--wait", d=R))
    got = incident(must(cli("incidents", "--json", d=R)).stdout)
    want = incident(must(sh(S, "detect", *whole, "--incidents")).stdout)
    say("backup", before, "\nrestored", got, "\nreference", want)
    return got["attempts"] != want["attempts"] and f"{got['attempts']} attempts, not {want['attempts']}"


main(body)
