#!/usr/bin/env python3
"""An ingress dies in an outage, and the first block of its spool file then reads as zeros. A file that cannot be read must be logged and
left alone. The next ingress deletes it without a word. With `control` the file is sound, and all its frames must arrive."""

import os

from lib.base import CONTROL, D, log, main
from lib.live import at, await_sources, finish, ingest, keepers, traffic, up
from lib.local import sig
from lib.taps import tap


def body():
    up()
    tap("east")
    first = ingest("first", "east")
    await_sources("east")
    traffic("east")
    at(2)
    sig("STOP", *keepers())
    at(10)
    first.kill()
    first.wait()
    files = [e.path for e in os.scandir(D + "/data/spool/east") if e.name.endswith(".spool")]
    assert files
    for path in [] if CONTROL else files:
        with open(path, "r+b") as file:
            file.write(bytes(512))
    ingest("next", "east")
    at(12)
    sig("CONT", *keepers())
    at(20)
    missing, extra, count = finish()
    if CONTROL:
        return count["east"]["missed"] > 1000 and "the sound file was not sent"
    return [
        b
        for b in (
            not all(map(os.path.exists, files)) and "the file was deleted",
            "spool" not in log("next") and "nothing was logged",
        )
        if b
    ]


main(body)
