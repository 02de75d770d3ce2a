#!/usr/bin/env python3
"""A flow that is open through an upgrade from 0.1.0 ($SEINE_0_1) counts twice in a `set<flow>`, and raises a false alert.

With `user`, the flow is an FTP login on port 2121, whose USER comes before the upgrade. Its failure has no user.

control: the build does not change."""

import os
import sys

from lib.base import CONTROL
from lib.base import S as SEINE
from lib.base import verdict_of as verdict
from lib.rules import Cap, Cluster, detect, start, write
from lib.rules_scenes import CLIENT, ON_FAILURE, SERVER, ftp_refusal, ingested, named

TWO_FLOWS = """
rule two_flows {
    table flows[addr]: set<flow> within 1h
    on packet { flows[client].add(flow)  if flows[client].count >= 2 { alert client } }
}"""
tmp = start()
rules = write("site.seine", ON_FAILURE if "user" in sys.argv else TWO_FLOWS)
whole, before, after = (Cap(f"{tmp}/{name}.pcap") for name in ("whole", "before", "after"))
whole.talk(0, CLIENT, SERVER, 40000, 2121, ftp_refusal(b"bob", b"wrong"), step=0.4)
before.frames, after.frames = whole.frames[:6], whole.frames[6:]
cluster = Cluster("--rules", rules, program=SEINE if CONTROL else os.environ["SEINE_0_1"])
ingested(cluster, "-r", f"tap={before.close()}", "--more")
cluster.program = SEINE
assert cluster.run("upgrade").returncode == 0
got, expected = ingested(cluster, "-r", f"tap={after.close()}"), named(detect("--rules", rules, "-r", whole.close()))
print(f"the reference raises {expected}, and the cluster {got}")
verdict(got != expected)
