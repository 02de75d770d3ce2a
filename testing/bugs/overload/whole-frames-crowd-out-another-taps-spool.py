#!/usr/bin/env python3
"""docs/live-taps.md: whole frames give way to the frames that a spool needs, and an outage costs no frame until the spool fills.

Three taps have an ingress each, with default spools on one disk of 256 MiB. In an outage east's and west's are started. Their frames need 2 MB, but
the whole copies fill the disk. North then sees 30 MB and a scan, and its ingress is restarted. Its spool is far from full, yet its frames are lost.
With `control` east's and west's ingresses start before the outage, and so keep no whole frames."""

import os
import shutil
import signal
import struct
import time

from lib.base import CONTROL, P, T, must, say
from lib.frames import frame
from lib.operator import cli, end, ingest, main, scan, sh, status, tail, until, up
from lib.taps import send, tap

IP = struct.pack(">BBHHHBBH8B", 0x45, 0, 1428, 0, 0, 64, 17, 0, 10, 1, 0, 1, 10, 2, 0, 1)
DATAGRAM = b"\2" * 6 + b"\4" * 6 + b"\x08\0" + IP + struct.pack(">4H", 40000, 7, 1408, 0) + b"x" * 1400
DISK = T + "/spool"


def start(*names):
    [ingest(n, n, "--spool-dir", DISK) for n in names]
    time.sleep(2)


def body():
    os.makedirs(DISK)
    must(sh("mount", "-t", "tmpfs", "-o", "size=256M,mode=700", "x", DISK))
    tap("east", "west", "north")
    end("dump-east", "dump-west", "dump-north")
    up()
    start("north", *(["east", "west"] if CONTROL else []))
    must(cli("down"))
    CONTROL or start("east", "west")
    for _ in range(250):
        [send(n, [DATAGRAM] * 480) for n in ("east", "west")]
        time.sleep(0.02)
    time.sleep(1)
    say(f"{shutil.disk_usage(DISK).free >> 20} MiB are free")
    for port in range(2000, 2200):
        send("north", [frame("10.1.0.1", "10.2.0.1", port, 443, 16, 1, 1, bytes(1400))] * 100)
        time.sleep(0.005)
    send("north", scan("10.9.9.9"))
    time.sleep(2)
    end("north", sig=signal.SIGTERM)
    say("north's ingress exits with", P["north"].returncode, tail("north", 1))
    start("north")
    up()
    is_named = until(lambda: "10.9.9.9" in cli("alerts").stdout, 12)
    say({s["name"]: (s["accepted"], s["refused"], s["missed"]) for s in status()["sources"]})
    return not is_named and "north's frames are lost, and its scanner is not named"


main(body)
