#!/usr/bin/env python3
"""East has a writer and a standby on two copies of a mirror. Both links go down, as when the switch restarts, and the writer's machine
dies meanwhile. The links return, and the standby captures again. The scans on both taps must be named, if only provisionally.
With `sealed` the operator gives the writer up, and they must be saved. With `control` the writer dies after the links have returned."""

import sys

from lib import live as rig
from lib.base import CONTROL, T, main, must
from lib.live import at, await_sources, delays, ingest, link, scans, traffic, up
from lib.local import cli, follow, status
from lib.taps import tap


def body():
    up()
    tap("east", "copy", "west", witness=False)
    follow(*([] if sys.argv[1:] else ["--provisional"]))
    writer = ingest("writer", "east")
    ingest("west", "west")
    await_sources("east", "west")
    ingest("standby", "east=copy", flags=["--standby", "--spool-dir", T + "/standby"])
    traffic("east", "west", copies={"east": ["copy"]})
    at(6)
    link("copy", "down")  # First, so that the writer stays the writer.
    at(6.5)
    link("east", "down")
    at(8)
    CONTROL or writer.kill()
    at(10)
    [link(n, "up") for n in ("east", "copy")]
    at(13)
    writer.kill()
    at(19)
    "sealed" in sys.argv and must(cli("seal", "east", "--silent"))
    at(35)
    print([p["text"] for p in status()["named_problems"]])
    due = sum(15 <= round(t - rig.t0, 1) < 20 for _, t in list(scans.values()))
    named = sum(15 <= t < 20 for t, _ in delays())
    return named < due and f"{due - named} of {due} scanners on both taps are not named 15 s later"


main(body)
