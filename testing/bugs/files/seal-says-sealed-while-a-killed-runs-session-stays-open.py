#!/usr/bin/env python3
"""`seine seal` prints "Sealed" and exits with 0, but the source stays open and holds time, with no ingress left to end it.

A file's ingest is killed while its request for a session waits for the keepers' slow syncs. The seal names the session before it,
so it does nothing, and takes the newer session for an ingress that went on. With `control` the seal comes after those syncs."""

import time

from lib.base import CONTROL, D, S, main, must, say, spawn, until
from lib.clients import ingest, pcap, scans, source, up
from lib.core import faulty_disk, sig
from lib.local import N, cli, start


def body():
    up()
    keepers = [n for n in N if "keeper" in n]
    environment, faults = faulty_disk("keepers")
    sig("KILL", *keepers)
    start(*keepers, env=environment)
    must(cli("keepers", "wait"))
    must(ingest("-r", "east=" + pcap("a.pcap", scans(0, 3)), "--more", quiet=True))
    later = pcap("b.pcap", scans(100, 300))
    with open(faults + "/sync_ms", "w") as file:
        file.write("200")
    for lifetime in (0.06, 0.04, 0.1, 0.15, 0.08, 0.2):
        killed = spawn("killed", S, "ingest", "--dir", D, "-r", "east=" + later, "--more", "--pace", "realtime")
        time.sleep(lifetime)
        killed.kill()
        killed.wait()
        time.sleep(1.5 * CONTROL)
        said = must(cli("seal", "east")).stderr.strip()
        if not until(lambda: source("east")["standing"] == "ended", 5, 0.2):
            return f"5 s after `{said}` the source is {source('east')['standing']}"
        say(f"killed after {lifetime} s, and sealed")


main(body)
