#!/usr/bin/env python3
"""A renewal that was cut short is not ignored by the forwarder or the alert API: they read the file again for each rotation or request.

With `control` the renewal is whole."""

import glob
import os
import urllib.request

from lib.base import CONTROL, D, T, must, say, spawn
from lib.operator import S, cli, init, keeper, main, ready, scans_file, tail, until, verdict, worker


def body():
    init(3)
    keeper("k1", "--http", "127.0.0.1:7481")
    keeper("k2")
    keeper("k3")
    worker("w1")
    ready()
    eve = T + "/eve.json"
    f = spawn("forward", S, "forward", "--dir", D + "/access/reader", "--to", eve)
    must(cli("ingest", "-r", "s=" + scans_file("a", 1, 5, 1700000000), "--wait"))
    assert until(lambda: os.path.exists(eve) and len(open(eve).readlines()) == 5)
    for role, name in (("reader", "reader"), ("keeper", "k1")):
        must(cli("grant", role, name, "--out", f"{T}/new-{name}"))
        text = open(f"{T}/new-{name}/credential.pem").read()
        open(f"{D}/access/{name}/credential.pem", "w").write(text if CONTROL else text[:500])
    os.rename(eve, eve + ".1")
    must(cli("ingest", "-r", "s=" + scans_file("b", 2, 5, 1700001000), "--wait"))

    def count():
        return sum(len(open(p).readlines()) for p in glob.glob(eve + "*"))

    until(lambda: count() == 10, 3)
    try:
        api = urllib.request.urlopen("http://127.0.0.1:7481/api/alerts", timeout=10).status
    except urllib.error.HTTPError as e:
        api = (e.code, e.read()[:200])
    say(
        "forwarder exit",
        f.poll(),
        "| lines",
        count(),
        "of 10 | API",
        api,
        "|",
        verdict(),
        "\n       ",
        tail("forward", 1),
    )
    if f.poll() is not None or count() != 10 or api != 200:
        return "a damaged renewal was not ignored"


main(body)
