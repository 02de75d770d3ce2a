#!/usr/bin/env python3
"""Two small rules count bytes for each client and each port, and one flow is very busy. The worker nodes are away for 4 s.
The first round of a node that returns covers its whole backlog, which gives a report of over 256 MiB. The network layer drops it
without a word, the node sends it again for ever, and no alert is saved any more.
Arguments: `control` leaves the workers running; `restart` also restarts them once more after 15 s, and uses six such rules."""

import subprocess as sp
import sys
import time

from lib.base import CONTROL, D, S, T, main, say, spawn
from lib.base import sh_or_124 as sh
from lib.core import cli, compare, log, sig, status, up, verdict
from lib.local import parse, start

KEYS = [("addr", "client"), ("int", "server_port")]
MORE = [
    ("int", "client_port"),
    ("int", "proto"),
    ("prefix", "client.prefix(16, 32)"),
    ("prefix", "server.prefix(8, 16)"),
]
RULE = """rule heavy_%d {
    table bytes[%s]: counter within window
    on packet { let key = %s  bytes[key].add(length)  if bytes[key].count >= 1_000_000_000 { alert key } }
}
"""


def body():
    keys = KEYS + MORE * ("restart" in sys.argv)
    open(T + "/r.seine", "w").write("use builtin\n" + "".join(RULE % (i, *k) for i, k in enumerate(keys)))
    rules, trace = ["--rules", T + "/r.seine"], "gen:rate=10k,seconds=3,elephant=2M,attacks=light"
    up("--workers", 64, "--worker-nodes", 2, "--memory", "8GiB", *rules)
    workers = ["worker-1", "worker-2"]
    if not CONTROL:
        sig("KILL", *workers)
    ingest = spawn("ingest", S, "ingest", "--dir", D, "-r", trace, "--wait")
    time.sleep(4)
    if not CONTROL:
        start(*workers)
    if "restart" in sys.argv and not CONTROL:
        time.sleep(15)
        say("before the second restart:", verdict())
        sig("KILL", *workers)
        start(*workers)
    try:
        code = ingest.wait(100 if "restart" in sys.argv else 60)
        say("ingest ended with", code)
    except sp.TimeoutExpired:
        say("ingest still waits")
    packets = status().get("packets", {})
    say("accepted", packets.get("accepted"), "applied", packets.get("applied"), "|", verdict())
    say(
        "warnings and errors in the workers' logs:",
        sum(log(w).count('"WARN"') + log(w).count('"ERROR"') for w in workers),
    )
    return compare(parse(cli("alerts").stdout), parse(sh(S, "detect", *rules, "-r", trace).stdout))


main(body)
