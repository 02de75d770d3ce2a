#!/usr/bin/env python3
"""After a rule's window is widened, `seine detect --receipt` prints one alert's key twice, and differs from the cluster.

A scanner is named in the first minute of a day. Two hours later `rules apply` widens the window from 60 s to a day, and it
scans again. Both windows start at midnight, so the key is the same. docs/operations.md says that no alert is raised again. The
alert log drops the second, but the rules forget a key after an hour. So the reference prints both, and a rule on alerts counts both.

control: the change and the second scan come after half an hour."""

import os
from time import sleep

from lib import base
from lib import rules as rig
from lib.rules import SYN, addr

tmp, later = rig.start(), 1800 if base.CONTROL else 7200
rules = rig.write(
    "site.seine",
    """
rule telnet { on attempt_failed { if server_port == 23 { alert client } } }
rule again {
    param window = 1d
    table alerts[addr]: counter within window
    on alert telnet { alerts[client].add()  if alerts[client].count >= 2 { alert client } }
}""",
)
os.mkdir(tmp + "/tap")
for name, times in ("a", [(1, 23), (later - 5, 80), (later - 4, 80)]), ("b", [(later, 23), (later + 1, 23)]):
    cap = rig.Cap(f"{tmp}/tap/{name}.pcap", rig.T0 // 86400 * 86400)
    for nth, (time, port) in enumerate([(0, 80)] * (name == "a") + times):
        cap.tcp(time, addr("198.51.100.7"), addr("10.0.0.1"), 40000 + nth, port, SYN)
    cap.close()
cluster = rig.Cluster("--rules", rules)
assert cluster.run("ingest", "-r", f"tap={tmp}/tap/a.pcap", "--more").returncode == 0
apply = rig.spawn(
    base.S,
    "rules",
    "apply",
    "--dir",
    cluster.dir,
    "--set",
    "telnet.window=1d",
    stdout=rig.sp.DEVNULL,
    stderr=rig.sp.DEVNULL,
)
sleep(3)
assert cluster.run("ingest", "-r", f"tap={tmp}/tap/b.pcap", "--wait", "--receipt", tmp + "/receipt").returncode == 0


def keys(alerts):
    return [tuple(a["alert"]["metadata"][part][0] for part in ("rule", "subject", "window")) for a in alerts]


got, reference = keys(cluster.alerts()), keys(rig.detect("-r", f"tap={tmp}/tap", "--receipt", tmp + "/receipt"))
print("the cluster:  ", got)
print("the reference:", reference)
base.verdict_of(got != reference or len(got) != 1)
