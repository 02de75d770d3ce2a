#!/usr/bin/env python3
"""90 captures of 6 MB are ingested together, under the manual's example of a pattern on port 80. No fault is injected. A pull brings at
least one batch of each source, so its answer passes 256 MiB. The network layer drops it without a word, the worker asks again for
ever, and restarting every node does not help. `--memory` is that of a large machine, and little of it is used.
Argument: `control` ingests 40 captures."""

import os
import subprocess as sp

from lib.base import CONTROL, D, S, T, main, say, spawn
from lib.base import sh_or_124 as sh
from lib.core import cli, compare, log, scan, sig, status, up, verdict
from lib.frames import frame, pcap
from lib.local import N, parse, start


def upload(n):
    """One connection that sends 6 MB, and a scan."""
    c, s, t, port = f"10.1.{n}.1", "10.9.0.1", 1799064000, 30000 + n
    frames = [frame(c, s, port, 80, 2, 0), frame(s, c, 80, port, 18, 0, 1), frame(c, s, port, 80, 16, 1, 1)]
    frames += [frame(c, s, port, 80, 24, 1 + 8000 * i, 1, os.urandom(8000)) for i in range(750)] + scan(c)
    return pcap(f"{T}/{n}.pcap", [(t + i * 0.001, f) for i, f in enumerate(frames)])


def body():
    open(T + "/r.seine", "w").write(
        'use builtin\nrule traversal { on stream r"(?i)(\\.\\./|%2e%2e%2f){2}" from client port [80, 8080] { alert client } }\n'
    )
    rules, sources = ["--rules", T + "/r.seine"], [w for n in range(40 if CONTROL else 90) for w in ("-r", upload(n))]
    up("--workers", 4, "--worker-nodes", 1, "--memory", "64GiB", *rules)
    ingest = spawn("ingest", S, "ingest", "--dir", D, *sources, "--wait")

    def ends(seconds):
        try:
            ingest.wait(seconds)
        except sp.TimeoutExpired:
            pass
        st = status()
        say(
            "ingest:",
            ingest.poll(),
            "journal",
            st["journal_bytes"],
            "accepted",
            st["packets"]["accepted"],
            "applied",
            st["packets"]["applied"],
            "|",
            verdict()[:300],
        )
        return ingest.poll() is not None

    has_ended = ends(40)
    if not has_ended:
        sig("KILL", *N)
        start(*N)
        say("every node restarted")
        ends(40)
    say("warnings and errors in the logs:", sum(log(n).count('"WARN"') + log(n).count('"ERROR"') for n in N))
    return (
        compare(parse(cli("alerts").stdout), parse(sh(S, "detect", *rules, *sources).stdout))
        or not has_ended
        and "it needed a restart"
    )


main(body)
