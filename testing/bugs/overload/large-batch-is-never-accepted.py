#!/usr/bin/env python3
"""`batch_bytes` has no stated limit, and 100 MiB is taken. A batch then passes the 64 MiB that an ingress may send, the keeper
closes the connection, and ingress sends it again for ever. A refusal as wrong usage would be right too.
Argument: `control` uses 32 MiB."""

import os

from lib.base import CONTROL, S, T, main, say
from lib.base import sh_or_124 as sh
from lib.core import cli, compare, scan, status, tune, verdict
from lib.frames import frame, pcap
from lib.local import parse


def body():
    c, s, payload = "10.1.0.1", "10.9.0.1", os.urandom(60000)
    frames = [frame(c, s, 30000, 80, 2, 0), frame(s, c, 80, 30000, 18, 0, 1), frame(c, s, 30000, 80, 16, 1, 1)]
    frames += [frame(c, s, 30000, 80, 24, 1 + 60000 * i, 1, payload) for i in range(4000)] + scan(c)
    capture = pcap(T + "/upload.pcap", [(1799064000 + i * 0.001, f) for i, f in enumerate(frames)])
    open(T + "/r.seine", "w").write(
        'use builtin\nrule traversal { on stream r"(\\.\\./){4}" from client port [80] { alert client } }\n'
    )
    rules = ["--rules", T + "/r.seine"]
    sh("ip", "link", "set", "lo", "up")
    r = cli("up", "--memory", "8GiB", *rules, *tune(batch_bytes=(32 if CONTROL else 100) << 20))
    if r.returncode == 2:
        return say("refused:", r.stderr)
    assert r.returncode == 0, r.stderr
    r = cli("ingest", "-r", capture, "--wait", t=30)
    say("ingest:", r.returncode, "accepted", status()["packets"]["accepted"], "of", len(frames), "|", verdict())
    return compare(parse(cli("alerts").stdout), parse(sh(S, "detect", *rules, "-r", capture).stdout))


main(body)
