#!/usr/bin/env python3
"""`seine rules apply` is refused when a feed is loaded at the same moment, though nobody else changes the rules.

With `control` no feed is loaded."""

from lib.base import CONTROL, D, spawn
from lib.operator import S, cli, main, up


def body():
    up()
    loads = 'for n in $(seq 250); do echo 203.0.113.$n | "$0" lists load --dir "$1" threats -; sleep 0.2; done'
    if not CONTROL:
        spawn("loads", "sh", "-c", loads, S, D)
    results = [cli("rules", "apply", "--set", f"address_scan.threshold={30 + n}") for n in range(20)]
    refused = [it.stderr.strip() for it in results if it.returncode]
    return refused and f"{len(refused)} of 20 were refused: {refused[0]}"


main(body)
