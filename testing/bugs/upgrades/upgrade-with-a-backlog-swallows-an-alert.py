#!/usr/bin/env python3
"""An upgrade loses an alert that 0.4.0 and this build both raise, if its packets are accepted but not yet applied at the switch.

Ten hosts each scan a server's SCTP ports, which only this build counts. The worker node stops, and they scan the TCP ports in the same minute. Then comes
the upgrade. The new worker fires for the SCTP scans in time that is already saved, and forgets that only when it has passed all that was accepted.
With `control` the same release starts again."""

import os
import signal

from lib.base import CONTROL, T, must, say
from lib.field_scenes import sctp
from lib.frames import frame, pcap
from lib.local import key, parse
from lib.operator import NEW, alerts, cli, end, init, install, keeper, main, ready, sh, until, worker
from lib.wire import ethernet

OLD, T0, SERVER = os.environ["SEINE_0_4"], 1_699_999_980, "203.0.113.2"
CLIENTS, KEEPERS = [f"192.0.2.{n}" for n in range(1, 11)], ["k1", "k2", "k3"]


def ticks(*seconds):
    return [(T0 + at, frame("10.9.9.9", "10.9.9.8", 1, 2, 16)) for at in seconds]


def scans(found):
    return {key(it) for it in found if key(it)[0] == "port_scan"}


def start():
    for name in KEEPERS:
        keeper(name)
    worker("w1")
    ready()


def body():
    probes = [(at + n / 100, n) for at in (1, 1.5) for n in range(40)]
    first = [(T0 + at, ethernet(sctp((c, 2905), (SERVER, 2900 + n), 10))) for at, n in probes for c in CLIENTS]
    first += [(T0 + 3 + n / 100, frame("192.0.2.99", SERVER, 40000, 1 + n, 2)) for n in range(40)] + ticks(5, 6, 7)
    second = [(T0 + 10 + n / 100, frame(c, SERVER, 40000, 1 + n, 2)) for n in range(40) for c in CLIENTS]
    second += ticks(15, 16, 17)
    init()
    start()
    must(cli("ingest", "-r", "s=" + pcap(T + "/1.pcap", first), "--more"))
    assert until(lambda: any("192.0.2.99" in it[1] for it in scans(alerts())), 15)
    end("w1")
    must(cli("ingest", "-r", "s=" + pcap(T + "/2.pcap", second), "--more"))
    until(lambda: False, 1)
    end(*KEEPERS, sig=signal.SIGTERM)
    if not CONTROL:
        install(NEW)
    start()
    must(cli("ingest", "-r", "s=" + pcap(T + "/3.pcap", ticks(20)), "--wait"))
    whole = pcap(T + "/all.pcap", first + second + ticks(20))
    old, new = (scans(parse(sh(it, "detect", "-r", whole).stdout)) for it in (OLD, NEW))
    assert old == new and len(old) == len(CLIENTS) + 1, (old, new)
    lost = old - scans(alerts())
    say(f"both references name {len(old)} port scans, and the log lacks {len(lost)}:", sorted(lost)[:2])
    return lost and f"{len(lost)} alerts are lost"


main(body, OLD)
