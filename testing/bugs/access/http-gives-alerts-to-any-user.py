#!/usr/bin/env python3
"""By default a keeper gives all alerts over HTTP to a local user who has no credential.
With `control`, it has `--http-tokens`."""

import os

from lib.base import CONTROL, T, must
from lib.local import parse
from lib.operator import alerts, cli, init, keeper, main, ready, scans_file, sh, status, tail, until, worker


def body():
    open(T + "/tokens", "w").write("0123456789abcdef" * 3 + "\n")
    os.chmod(T + "/tokens", 0o600)
    init(1)
    keeper("k1", *(["--http-tokens", T + "/tokens"] if CONTROL else []))
    assert until(status), tail("k1")
    worker("w1")
    ready()
    must(cli("ingest", "-r", scans_file("scans", 1, 3, 1_790_000_000), "--wait"))
    assert alerts()
    as_nobody = "setpriv --reuid 65534 --regid 65534 --clear-groups".split()
    answer = must(sh(*as_nobody, "curl", "-sS", "--noproxy", "*", "http://127.0.0.1:7480/api/alerts")).stdout
    return "address_scan" in answer and f"the user nobody read {len(parse(answer))} alerts"


main(body)
