#!/usr/bin/env python3
"""docs/live-taps.md: an outage costs no frame. docs/operations.md: a restore loses what was accepted since the copy.

A rule with a pattern is dropped after the copy was made. A scan passes while the keepers are down for the restore, and lies in the spool.
The restored cluster refuses all of the spool as `late`, though no rule reads a byte of those SYNs. With `control` only a threshold was changed.
With `later` the scan comes 2 s into the outage, when the ingress has noticed it and keeps whole frames.
With `word`, a datagram that the dropped rule reads passes instead, while the keepers are paused just before their end.
With `restarted` it passes 2 s into the outage, and the ingress has started after one more change."""

import os
import shutil
import signal
import sys
import time

from lib.base import CONTROL, P, T, must, say
from lib.frames import udp
from lib.operator import alerts, cli, end, ingest, init, keeper, main, ready, scan, sh, status, until, worker
from lib.taps import counts, send, tap

KEEPERS = ["k1", "k2", "k3"]
RULES = 'use builtin\nrule word { on datagram "word" port 7 { alert client, server } }\n'


def start():
    for k in KEEPERS:
        keeper(k)
    ready()


def body():
    with open(T + "/site.seine", "w") as file:
        file.write(RULES)
    init(3, "--rules", file.name, "--tune", "checkpoint_after_ms=1000")
    tap("east", witness=False)
    worker("w")
    start()
    end(*KEEPERS)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    start()
    ingest("tap")
    assert until(lambda: status()["sources"])
    must(cli("rules", "apply", "--set", "port_scan.threshold=50", *([] if CONTROL else ["--reset"])))
    time.sleep(7)
    word = [udp("10.1.1.1", "10.2.2.2", 5000, 7, b"a word")]
    if "restarted" in sys.argv:
        must(cli("rules", "apply", "--set", "port_scan.threshold=60"))
        end("tap")
        ingest("tap")
        assert until(lambda: status()["sources"][0]["standing"] == "open")
        time.sleep(7)

    if "word" in sys.argv:
        for k in KEEPERS:
            P[k].send_signal(signal.SIGSTOP)
        send("east", word)
        time.sleep(0.3)
        for k in KEEPERS:
            P[k].kill()
            P[k].wait()
    else:
        end(*KEEPERS)
        time.sleep(2 * ("later" in sys.argv or "restarted" in sys.argv))
        send("east", word if "restarted" in sys.argv else scan("10.1.1.1"))
    time.sleep(2)
    shutil.rmtree(T + "/data")
    os.rename(T + "/copy", T + "/data")
    start()
    assert P["tap"].wait(20) == 1
    ingest("tap")
    is_named = until(alerts, 8)
    say(counts(status(), ["east"]))
    return not is_named and "the scan in the spool was not named"


main(body)
