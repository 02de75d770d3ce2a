#!/usr/bin/env python3
"""An upgrade from 0.1.0 ($SEINE_0_1) meets SSH connections at each of their frames. None may lose a login that both builds find.

control: the build does not change."""

import os

from lib.base import CONTROL
from lib.base import S as SEINE
from lib.base import verdict_of as verdict
from lib.rules import Cap, Cluster, detect, start, write
from lib.rules_scenes import CLIENT, SERVER, ingested, named, ssh

RULES = """
rule failed { on login_failed { alert client, client_port } }
rule succeeded { on login_succeeded { alert client, client_port } }"""
SIZES = ">44 <44 >60 <52 >148 <52 >148 <28 >112 <628 <44 >400 <108"
tmp, old = start(), os.environ["SEINE_0_1"]
rules = write("site.seine", RULES)
lines = ssh("OpenSSH_9.2", "OpenSSH_9.2", "chacha20-poly1305@openssh.com", SIZES)
whole, before, after = (Cap(f"{tmp}/{name}.pcap") for name in ("whole", "before", "after"))
for n in range(len(lines) + 5):
    whole.talk(10 - n / 10, CLIENT, SERVER, 40000 + n, 22, lines, step=0.1)
cut_us = min(frame[0] for frame in whole.frames) + (len(lines) + 4.5) * 100_000
before.frames = [frame for frame in whole.frames if frame[0] < cut_us]
after.frames = [frame for frame in whole.frames if frame[0] > cut_us]
path = whole.close()
expected, of_old = (set(named(detect("--rules", rules, "-r", path, program=it))) for it in (SEINE, old))
assert expected == of_old and len(expected) == 2 * (len(lines) + 5), (expected, of_old)
cluster = Cluster("--rules", rules, program=SEINE if CONTROL else old)
ingested(cluster, "-r", f"tap={before.close()}", "--more")
cluster.program = SEINE
assert cluster.run("upgrade").returncode == 0
got = set(ingested(cluster, "-r", f"tap={after.close()}"))
print(f"lost: {sorted(expected - got)}; false: {sorted(got - expected)}")
verdict(got != expected)
