#!/usr/bin/env python3
"""One process reads east and west. East is sealed, and ends alone, but the process keeps east's lock in the spool. A new ingress
later takes east up, and is stopped with SIGTERM. It takes the lock for a successor's, so it exits with 0 and leaves the source open.
All alerts then wait without end. With `control` east and west begin in two processes."""

import signal

from lib.base import CONTROL, log, main
from lib.live import at, await_sources, delays, ingest, now, problems, source, traffic, up
from lib.local import cli, follow
from lib.taps import tap


def body():
    up()
    tap("east", "west", witness=False)
    follow()
    if CONTROL:
        ingest("first", "east"), ingest("west", "west")
    else:
        ingest("first", "east", "west")
    await_sources("east", "west")
    traffic("west")
    assert cli("seal", "east").returncode == 0
    at(3)
    second = ingest("second", "east")
    await_sources("east")
    second.send_signal(signal.SIGTERM)
    code, ended = second.wait(30), now()
    at(ended + 20)
    named, standing = sum(t > ended for t, _ in delays()), source("east")["standing"]
    print(
        log("first"),
        log("second"),
        f"exit {code}; east is {standing}; {problems()}; {named} of 40 later scanners named",
    )
    return (
        named < 20
        and f"20 s after east's ingress exited with {code}, east is {standing} and {named} of 40 scanners are named"
    )


main(body)
