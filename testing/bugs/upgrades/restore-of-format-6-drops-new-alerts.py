#!/usr/bin/env python3
"""After a restore, no new alert passes for one that the backup had.

6cdc6deb, with retention, has read the tap east, where a scanner probes two servers. Its backup is restored, and east is ingested again together with west,
which no cluster has seen. There the scanner probes five other servers in between, which must be refused as late, and five more after the backup's time. With `control` this build makes the backup too."""

import os

from lib.base import CONTROL, T, must, say
from lib.frames import frame, pcap
from lib.local import key, parse
from lib.operator import NEW, S, alerts, cli, install, main, refused_as_late, scans_file, sh, status, up

START, R, WHO = 1_700_000_040, T + "/restored", "10.1.0.1"


def capture(name, times):
    probes = [
        (START + at + i / 50, frame(WHO, f"10.200.0.{at // 10}", 40000, 1 + i, 2)) for at in times for i in range(40)
    ]
    ticks = [(START + at, frame("10.9.9.9", "10.9.9.8", 1, 2, 16)) for at in range(0, max(times) + 100, 20)]
    return ["-r", f"{name}=" + pcap(f"{T}/{name}.pcap", sorted(probes + ticks))]


def body():
    east, west = capture("east", [10, 300]), capture("west", [100, 120, 140, 160, 180, *range(2100, 2200, 20)])
    up("--shards", 8, "--retain-alerts", 10)
    must(cli("ingest", *east, "--wait"))
    for nth in range(2):
        must(cli("ingest", "-r", scans_file(f"later{nth}", 5 + nth, 12, START + 1000 * (1 + nth)), "--wait"))
    must(cli("backup", "--to", T + "/backup"))
    must(cli("down"))
    install(NEW)
    must(cli("restore", "--from", T + "/backup", "--retain-alerts", 9999, "--workers", 2, "--memory", "512MiB", d=R))
    end = status(R)["alerts"]
    if not refused_as_late(cli("ingest", *east, *west, "--wait", "--receipt", T + "/receipt", d=R)):
        return "frames from before the backup are not refused"
    new = {key(it) for it in parse(sh(S, "detect", *east, *west, "--receipt", T + "/receipt").stdout)}
    missing = new - {key(it) for it in alerts(R)}
    say(f"the log has grown by {status(R)['alerts'] - end}; west has {len(new)} alerts")
    assert len(new) >= 5
    return missing and f"{len(missing)} of {len(new)} alerts that no log ever had are not saved"


main(body, NEW if CONTROL else os.environ["SEINE_FORMAT_6"])
