#!/usr/bin/env python3
"""A rule that keeps every packet fills the memory, so that frames are refused, and the status does not say which rule it is.

control: the rule keeps each flow's ports, which fit."""

from time import sleep

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cluster, start, write
from lib.rules_scenes import ingested

start()
rules = f"""
rule hoarder {{
    table seen[addr]: set<{"int" if CONTROL else "time, addr, addr, addr"}> within 1d
    on packet {{
        seen[client].add({"server_port" if CONTROL else "time, client, server, server"})
        if seen[client].count % 1000000 == 0 {{ alert client }}
    }}
}}"""
cluster = Cluster("--rules", write("site.seine", rules), memory="256MiB")
ingested(cluster, "-r", "tap=gen:rate=100k,seconds=15,taps=1,attacks=none,cut", "--more")
sleep(1)
status = cluster.status()
print(status["named_problems"])
verdict("memory_full" in str(status["named_problems"]) and "hoarder" not in str(status))
