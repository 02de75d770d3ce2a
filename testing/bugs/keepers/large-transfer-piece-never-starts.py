#!/usr/bin/env python3
"""The manual allows `transfer_piece_bytes` up to 64 MiB. With over 16 MiB no replica ever opens, and the setting is fixed for the
cluster's life. A refusal as wrong usage would be right too. Argument: `control` uses 16 MiB."""

from lib.base import CONTROL, S, main, say
from lib.base import sh_or_124 as sh
from lib.core import cli, compare, log, tune
from lib.local import parse


def body():
    sh("ip", "link", "set", "lo", "up")
    trace = "gen:rate=5k,seconds=8,attacks=light"
    r = cli("up", "--memory", "1GiB", *tune(transfer_piece_bytes=(16 if CONTROL else 32) << 20), t=20)
    if r.returncode == 2:
        return say("refused:", r.stderr)
    if r.returncode:
        return "the cluster does not come up: " + log("keeper-1").strip().split("\n")[-1]
    assert cli("ingest", "-r", trace, "--wait").returncode == 0
    return compare(parse(cli("alerts").stdout), parse(sh(S, "detect", "-r", trace).stdout))


main(body)
