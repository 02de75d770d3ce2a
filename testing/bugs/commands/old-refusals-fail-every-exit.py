#!/usr/bin/env python3
"""A source once had frames refused, because its spool filled in an outage. Later, in a healthy cluster, its ingress is replaced twice by
starting the new one first. Each old one must exit with 0. But the second too exits with 3, though it refused no frame: the exit
code is taken from the source's totals of all time. With `control` there is no outage."""

from lib.base import CONTROL, log, main
from lib.live import at, await_sources, ingest, keepers, source, traffic, up
from lib.local import sig
from lib.taps import tap


def body():
    up()
    tap("east")
    first = ingest("first", "east", flags=["--spool", "64KiB"])
    await_sources("east")
    traffic("east", filler=30)
    at(1)
    if not CONTROL:
        sig("STOP", *keepers())
        at(7)
        sig("CONT", *keepers())
    at(11)
    second = ingest("second", "east")
    first.wait(30)
    at(16)
    before = source("east")["refused"]
    assert CONTROL or before, "the spool did not fill"
    at(19)
    ingest("third", "east")
    code = second.wait(30)
    assert source("east")["refused"] == before
    print(log("second").strip())
    return code != 0 and f"an ingress that refused nothing exited with {code}"


main(body)
