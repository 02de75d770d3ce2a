#!/usr/bin/env python3
"""With thousands of named scanners, `ingest --more --wait` returns while their last attempts are in no tally, and those stay out until the next file.

With `control` the source ends instead. With `paused` it is a pipe, which pauses before it closes, and with `cut` that breaks off amid a frame."""

import json
import struct
import subprocess as sp
import sys
import time

from lib.base import CONTROL, D, S, T, main, must, sh, spawn, until

SCANNERS, PROBES = 4000, 60


def count():
    incidents = json.loads(must(sh(S, "incidents", "--dir", D, "--json")).stdout)
    return sum(it["attempts"] for it in incidents if it["source"] != "many")


def pause_and_close(is_cut):
    flags = [] if is_cut or CONTROL else ["--more"]
    pipe = spawn("ingest", S, "ingest", "--dir", D, "-r", "-", *flags, stdin=sp.PIPE)
    with open(f"{T}/scans.pcap", "rb") as file:
        pipe.stdin.write(file.read())
    pipe.stdin.flush()
    time.sleep(3)
    pipe.stdin.write(bytes(9 * (is_cut and not CONTROL)))
    pipe.stdin.close()
    pipe.wait()


def body():
    with open(f"{T}/scans.pcap", "wb") as file:
        file.write(struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101))
        for nth in range(SCANNERS * PROBES):
            (probe, scanner), (seconds, micros) = divmod(nth, SCANNERS), divmod(nth * 25, 10**6)
            ends = bytes([11 + scanner % 200, scanner // 200, 7, 1, 10, 9, 0, probe + 1])
            ip = struct.pack(">BBHHHBBH", 0x45, 0, 40, 0, 0, 64, 6, 0) + ends
            tcp = struct.pack(">HHIIBBHHH", 40000, 22, 1, 0, 0x50, 2, 65535, 0, 0)
            file.write(struct.pack("<IIII", 1700000040 + seconds, micros, 40, 40) + ip + tcp)
    must(sh(S, "up", "--dir", D, "--workers", 2, "--shards", 64))
    # Until the source goes on, the probes of its last second may yet be answered.
    wanted = SCANNERS * (PROBES if CONTROL else PROBES - 10)
    if "paused" in sys.argv:
        pause_and_close("cut" in sys.argv)
        until(lambda: count() >= wanted - 1, 30, 0.5)
    else:
        must(sh(S, "ingest", "--dir", D, "-r", f"{T}/scans.pcap", "--wait", *["--more"] * (not CONTROL)))
    if abs((attempts := count()) - wanted) > 1:
        return f"{attempts} attempts are counted, of {wanted}"


main(body)
