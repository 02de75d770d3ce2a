#!/usr/bin/env python3
"""One `seine ingest` is given 4,000 sources of one frame each, which is within the limit of 4,096. On three cores it has not ended after
a minute. Each source has a thread and an actor of its own, and they take the cores from the keepers beside them.
The control gives the same sources, 100 at a time."""

import time

from lib.base import CONTROL, D, S, T, main, say, spawn, until
from lib.frames import pcap, udp
from lib.local import status, up, verdict


def body():
    up("--shards", 16)
    end = time.time() + (150 if CONTROL else 60)
    for turn in range(40 if CONTROL else 1):
        one = pcap(T + "/one.pcap", [(1_799_000_000 + 2 * turn, udp("10.0.0.1", "10.0.0.2", 5000, 5001))])
        sources = [word for n in range(100 if CONTROL else 4000) for word in ("-r", f"c{turn}-{n}={one}")]
        ingest = spawn("ingest", S, "ingest", "--dir", D, *sources, "--wait")
        if not until(lambda: ingest.poll() is not None, end - time.time(), 0.1):  # noqa: B023
            said = verdict()[:200]
            ingest.kill()
            ingest.wait()
            return f"it has not ended, with {status().get('packets', {}).get('accepted')} frames accepted. The status said: {said}"
        assert ingest.returncode == 0
    say(status()["packets"]["accepted"], "frames accepted")


main(body)
