#!/usr/bin/env python3
"""An ingress dies in an outage, and one bit flips in the length of one chunk in its spool file. Only that chunk's frames (0.2 s) may be
lost. The next ingress trusts the length, and jumps over all the sound chunks that it spans.
With `control` the bit is in the same chunk's body."""

import os
import struct

from lib.base import CONTROL, D, main
from lib.live import at, await_sources, finish, ingest, keepers, traffic, up
from lib.local import sig
from lib.taps import tap


def body():
    up()
    tap("east")
    first = ingest("first", "east")
    await_sources("east")
    traffic("east")
    at(1)
    sig("STOP", *keepers())
    at(12)
    first.kill()
    first.wait()
    (path,) = [e.path for e in os.scandir(D + "/data/spool/east") if e.name.endswith(".spool")]
    data, offset = bytearray(open(path, "rb").read()), 32
    for _ in range(21):  # Outlines and chunks alternate.
        offset += 4 + struct.unpack_from("<I", data, offset)[0]
    assert len(data) > offset + 75_000
    data[offset + (30 if CONTROL else 2)] ^= 1
    open(path, "wb").write(data)
    ingest("next", "east")
    at(13)
    sig("CONT", *keepers())
    at(16)
    missing, extra, count = finish(settle=3)
    missed = count["east"]["missed"]
    return missed > 1_500 and f"one bit cost {missed} frames and {len(missing)} alerts"


main(body)
