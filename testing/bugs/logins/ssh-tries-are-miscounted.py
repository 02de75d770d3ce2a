#!/usr/bin/env python3
"""Real SSH connections get other logins than their servers logged.

They are those of crates/protocols/tests/protocols/ssh-sizes.txt. Servers that take only keys are left out, since they log no
password that they are sent.

control: only the connections that the file does not mark as miscounted."""

from collections import Counter
from pathlib import Path

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, detect, start, write
from lib.rules_scenes import CLIENT, SERVER, named, ssh

RECORDED = Path(__file__).resolve().parents[3] / "crates/protocols/tests/protocols/ssh-sizes.txt"
RULES = """
template each { table tries[flow]: counter within 1h }
define tell() { tries[flow].add()  alert client_port, tries[flow].count }
rule failed { use each  on login_failed { tell() } }
rule succeeded { use each  on login_succeeded { tell() } }"""
cap, logged = Cap(start() + "/tap.pcap"), {}
for port, line in enumerate(RECORDED.read_text().splitlines(), 10000):
    if line.startswith("#") or CONTROL and " !" in line:
        continue
    client, server, settings, cipher, _, failed, succeeded, sizes = line.split(" !")[0].split(" ", 7)
    if settings != "keys-only":
        logged[port] = int(failed), int(succeeded)
        cap.talk(0, CLIENT, SERVER, port, 22, ssh(client, server, cipher, sizes), step=0.00001)
alerts = named(detect("-r", cap.close(), "--rules", write("site.seine", RULES)))
found = Counter((rule, int(subject.split()[0])) for rule, subject in alerts)
wrong = [port for port, log in logged.items() if log != (found["failed", port], found["succeeded", port])]
print(f"{len(wrong)} of {len(logged)} connections are miscounted")
verdict(wrong)
