#!/usr/bin/env python3
"""This program is installed beside a cluster of 0.6.0, or with `0.7` of that release, and the ingress restarts, is refused and spools.
The upgrade is called off, and the old ingress started again. No frame and no alert may be lost.
With `killed` the new ingress gets no time to stop. With `reloaded` it is reloaded instead.
With `first` the old program has never used the spool's folder. With `control` the old program wrote the spool, in an outage."""

import glob
import os
import signal
import sys
import time

from lib.base import CONTROL, P, T, say
from lib.live import flood
from lib.operator import (
    NEW,
    end,
    finish,
    ingest,
    init,
    install,
    keeper,
    main,
    ready,
    status,
    tail,
    traffic,
    until,
    verdict,
    worker,
)
from lib.rules import Cap, addr
from lib.rules_scenes import SERVER
from lib.taps import send, tap

OLD, KEEPERS = os.environ["SEINE_FORMAT_8" if "0.7" in sys.argv else "SEINE_FORMAT_7"], ["k1", "k2", "k3"]
REQUEST = b"GET / HTTP/1.1\r\nHost: a.example\r\nAuthorization: Basic Ym9iOn%02d\r\n\r\n"


def capture(name, folder="spool"):
    ingest(name, "east", "--spool-dir", f"{T}/{folder}")


def guess():
    """Their alerts need the payloads."""
    for nth in range(40):
        http = [(True, REQUEST % nth), (False, b"HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n")]
        ftp = [b"220 Ready", b"USER bob", b"331 Password", b"PASS %d" % nth, b"530 Login incorrect."]
        ftp = [(at % 2 == 1, line + b"\r\n") for at, line in enumerate(ftp)]
        for client, port, lines in (("198.18.0.1", 80, http), ("198.18.0.2", 21, ftp)):
            (talk := Cap("")).talk(0, addr(client), SERVER, 40000 + nth, port, lines)
            send("east", [frame for _, _, frame, _ in talk.frames])


def body():
    init()
    tap("east")
    worker("w")
    [keeper(k) for k in KEEPERS]
    ready()
    capture("first", "other" if "first" in sys.argv else "spool")
    assert until(lambda: any(s["standing"] == "open" for s in status()["sources"]))
    time.sleep(2)
    end("first", sig=signal.SIGTERM)
    end(*KEEPERS) if CONTROL else install(NEW)
    capture("second")
    time.sleep(1)
    done = flood("east", 60000, 7)
    time.sleep(0.5)
    traffic(slow=False, rounds=20)
    guess()
    done()
    time.sleep(1)
    if "reloaded" in sys.argv and not CONTROL:
        install(OLD)
        P["second"].send_signal(signal.SIGHUP)
    else:
        end("second", sig=signal.SIGKILL if "killed" in sys.argv else signal.SIGTERM)
        [keeper(k) for k in KEEPERS] if CONTROL else install(OLD)
        assert glob.glob(T + "/spool/**/*.spool", recursive=True)
        capture("third")
    ended = time.time()
    until(lambda: status().get("saved_ns", 0) > (ended + 2) * 1e9, 60)
    say(tail("third" if "third" in P else "second", 8), verdict())
    missing, extra, count = finish(1)
    assert any("password_guessing" in str(alert) for alert in finish.saved) or missing
    broken = [
        count["east"]["accepted"] != count["east"]["sent"] and f"frames are lost: {count}",
        (missing or extra) and f"{len(missing)} alerts are missing, and {len(extra)} are false",
    ]
    return [it for it in broken if it]


main(body, OLD)
