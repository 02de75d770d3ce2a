#!/usr/bin/env python3
"""A `datagram` pattern that ends in \\b does not match where the word ends the datagram.

docs/protocols.md gives patterns the syntax of Rust's `regex` crate, and excepts only `$`. `\\badmin\\b` matches
"user=admin" there. Seine never tells the automaton that a datagram has ended.

control: the payload has a line feed after the word."""

from lib import base
from lib import rules as rig
from lib.rules import addr

tmp = rig.start()
rules, cap = (
    rig.write("site.seine", r'rule admin { on datagram r"\badmin\b" port 514 { alert client } }'),
    rig.Cap(tmp + "/tap.pcap"),
)
cap.udp(0, addr("10.0.0.1"), addr("203.0.113.5"), 40000, 514, b"user=admin" + b"\n" * base.CONTROL)
alerts = rig.detect("--rules", rules, "-r", cap.close())
print(f"expected 1 alert, got {len(alerts)}")
base.verdict_of(len(alerts) != 1)
