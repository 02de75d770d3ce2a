#!/usr/bin/env python3
"""The keepers are down for a few seconds while the tap east runs. In that time the ingresses of two more taps start. They capture from
their start, and an outage costs no frame until the spool fills. But when the keepers return, east sends its spool before the new
taps have registered, so time passes, and their whole spools are refused as `late`. By default they are back 1 s after the keepers.
With `race` nothing holds them up, and about one outage in ten shows it. With `control` they are started before the outage."""

import random
import signal
import sys
import threading
import time

from lib.base import CONTROL, main, stop
from lib.live import await_sources, finish, ingest, keepers, scan, send, source, up
from lib.local import sig, start
from lib.taps import tap


def body():
    rounds = [[f"new{r}{k}" for k in "ab"] for r in range(10 if "race" in sys.argv else 1)]
    names = ["east", *sum(rounds, [])]
    up()
    tap("east")
    ingest("east", "east")
    await_sources("east")
    live = {"east"}

    def run():
        for i in range(720):
            for k, n in enumerate(names):
                if n in live:
                    send(n, scan(f"10.{10 + k}.{i % 250}.{1 + i // 250}"))
            if stop.wait(0.25):
                return

    threading.Thread(target=run, daemon=True).start()
    for added in rounds:
        tap(*added)
        if CONTROL:
            new = [ingest(n, n, ring="16MiB") for n in added]
            await_sources(*added)
        sig("KILL", *keepers())
        time.sleep(0.5 + random.random())
        if not CONTROL:
            new = [ingest(n, n, ring="16MiB") for n in added]
        time.sleep(2)
        live.update(added)
        time.sleep(2 + random.random())
        slow = [] if "race" in sys.argv else new
        [p.send_signal(signal.SIGSTOP) for p in slow]
        start(*keepers())
        while slow and not source("east"):
            time.sleep(0.05)
        time.sleep(1)
        [p.send_signal(signal.SIGCONT) for p in slow]
        await_sources(*added)
        time.sleep(2)
        if any(source(n)["refused"] for n in added):
            break
    missing, extra, count = finish(names=sorted(live))
    refused = {n: c["refused"] for n, c in count.items() if c["refused"]}
    return [
        b
        for b in (
            refused and f"spooled frames were refused: {refused}",
            missing and f"{len(missing)} alerts are missing",
        )
        if b
    ]


main(body)
