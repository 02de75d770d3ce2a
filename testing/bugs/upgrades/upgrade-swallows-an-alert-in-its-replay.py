#!/usr/bin/env python3
"""An upgrade in mid-attack loses an alert that 0.4.0 and this build both raise, with the cluster's own built-in rules.

Ten hosts each scan a server's SCTP ports as `nmap -sZ -g 2905` does, which only this build counts. After the upgrade, in the same minute, they
scan its TCP ports. The new workers replay the journal, fire in time that is already saved, and remember that they have fired. Nobody saves those
alerts, and the TCP scans raise none. With `control` there is no upgrade. With `new` this build runs from the start."""

import os
import sys

from lib.base import CONTROL, T, must, say
from lib.field_scenes import sctp
from lib.frames import frame, pcap
from lib.local import key, parse
from lib.operator import NEW, alerts, cli, install, main, sh, until, up
from lib.wire import ethernet

OLD, T0, SERVER = os.environ["SEINE_0_4"], 1_699_999_980, "203.0.113.2"
CLIENTS = [f"192.0.2.{n}" for n in range(1, 11)]


def ticks(*seconds):
    return [(T0 + at, frame("10.9.9.9", "10.9.9.8", 1, 2, 16)) for at in seconds]


def scans(found):
    return {key(it) for it in found if key(it)[0] == "port_scan"}


def body():
    probes = [(at + n / 100, n) for at in (1, 1.5) for n in range(40)]
    before = [(T0 + at, ethernet(sctp((c, 2905), (SERVER, 2900 + n), 10))) for at, n in probes for c in CLIENTS]
    before += [(T0 + 3 + n / 100, frame("192.0.2.99", SERVER, 40000, 1 + n, 2)) for n in range(40)] + ticks(5, 6, 7)
    after = [(T0 + 10 + n / 100, frame(c, SERVER, 40000, 1 + n, 2)) for n in range(40) for c in CLIENTS] + ticks(15)
    up()
    must(cli("ingest", "-r", "s=" + pcap(T + "/1.pcap", before), "--more"))
    assert until(lambda: any("192.0.2.99" in it[1] for it in scans(alerts())), 15)
    if not CONTROL:
        install(NEW)
        must(cli("upgrade"))
    must(cli("ingest", "-r", "s=" + pcap(T + "/2.pcap", after), "--wait"))
    old, new = (scans(parse(sh(it, "detect", "-r", pcap(T + "/all.pcap", before + after)).stdout)) for it in (OLD, NEW))
    assert old == new and len(old) == len(CLIENTS) + 1, (old, new)
    lost = old - scans(alerts())
    say(f"both references name {len(old)} port scans, and the log lacks {len(lost)}:", sorted(lost)[:2])
    return lost and f"{len(lost)} alerts are lost"


main(body, NEW if "new" in sys.argv else OLD)
