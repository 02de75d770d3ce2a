#!/usr/bin/env python3
"""When files are ingested again after a restore, their frames from before the backup are refused as late, and nothing counts twice.

By default a sweep spans three rotated files. The backup has two. After the restore the second and the third are ingested.
With `taps`, a scanner probes one server behind each of two taps. The backup has only east. After the restore both are ingested.
The attempts must be the backup's, and those that the reference counts in the frames which the restored cluster took.
With `control` the sweep's files are all ingested again, and the scanner's server behind west comes in a later window."""

import json
import os
import sys

from lib.base import CONTROL, T, must, say
from lib.frames import frame, pcap, scan
from lib.operator import S, cli, main, refused_as_late, sh, up

MINUTE, R, WHO = 1_700_000_040, T + "/restored", "10.1.0.1"


def tick(at):
    return at, frame("10.9.9.9", "10.9.9.8", 1, 2, 16)


def sweep():
    probes = [(MINUTE + 30.25 + i / 2, it) for i, it in enumerate(scan(WHO, 130))]
    os.mkdir(T + "/backed"), os.mkdir(T + "/again")
    for nth, (start, end) in enumerate([(0, 50), (50, 85), (85, 120)]):
        frames = [it for it in probes if start <= it[0] - MINUTE < end] + [tick(MINUTE + 119)] * (nth == 2)
        for folder in ["backed"] * (nth < 2) + ["again"] * (nth > 0 or CONTROL):
            pcap(f"{T}/{folder}/{nth}.pcap", frames)
    return [["-r", f"east={T}/{it}"] for it in ("backed", "again")]


def taps():
    def ports(name, server, at):
        probes = [(at + i / 50, frame(WHO, server, 40000, 1 + i, 2)) for i in range(200)]
        return [
            "-r",
            f"{name}=" + pcap(f"{T}/{name}.pcap", sorted(probes + [tick(MINUTE + it) for it in range(0, 200, 20)])),
        ]

    east, west = ports("east", "10.200.0.1", MINUTE + 20), ports("west", "10.200.0.2", MINUTE + (130 if CONTROL else 5))
    return east, east + west


def incident(text):
    return next((it for it in json.loads(text) if it["source"] == WHO), dict(attempts=0))


def body():
    backed, again = taps() if "taps" in sys.argv else sweep()
    up("--shards", 8)
    must(cli("ingest", *backed, "--wait"))
    before = incident(must(cli("incidents", "--json")).stdout)
    must(cli("backup", "--to", T + "/backup"))
    must(cli("down"))
    must(cli("restore", "--from", T + "/backup", "--workers", 2, "--memory", "512MiB", d=R))
    if not refused_as_late(cli("ingest", *again, "--wait", "--receipt", T + "/receipt", d=R)):
        return "frames from before the backup are not refused"
    got = incident(must(cli("incidents", "--json", d=R)).stdout)
    later = incident(sh(S, "detect", *again, "--receipt", T + "/receipt", "--incidents").stdout)
    want = before["attempts"] + later["attempts"]
    say("backup", before, "\nrestored", got, "\nreference", later)
    return got["attempts"] != want and f"{got['attempts']} attempts, not {want}"


main(body)
