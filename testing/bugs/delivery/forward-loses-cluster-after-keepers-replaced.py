#!/usr/bin/env python3
"""After all keepers have been replaced, a running forwarder stops forwarding for good at the next log rotation.

Three keepers are replaced one at a time, as docs/operations.md says, and `cluster.json` has the new seeds. The forwarder follows
along. Then logrotate runs, and more alerts are saved: they must reach the file. `control` keeps one of the first keepers.
"""

import json
import time

from lib.base import CONTROL, D, S, log, main, spawn
from lib.clients import forward, forwarded, get, ingest, pcap, rotate, saved, scans, spans, until, up
from lib.local import N, cli


def feed(n):
    assert ingest("-r", "east=" + pcap("in.pcap", scans(n * 1000, 100)), "--wait", quiet=True).returncode == 0
    return len(saved())


def held():
    return sum(map(len, forwarded().values()))


def body():
    up()
    p = forward()
    console = spawn("console", S, "console", "--dir", D, "--http", "127.0.0.1:7999")
    feed(0)
    for old in ["keeper-1", "keeper-2", "keeper-3"][: 2 if CONTROL else 3]:
        for step in (["add"], ["remove", old]):
            r = cli("keepers", *step)
            assert r.returncode == 0, r.stderr
    N.clear()
    N.update({n["name"]: n for n in json.load(open(D + "/nodes.json"))})
    print("seeds:", json.load(open(D + "/cluster.json")))
    n = feed(1)
    assert until(lambda: held() == n), "it did not follow the keepers"
    rotate("compress", "delaycompress")
    time.sleep(1)
    n = feed(2)
    until(lambda: held() == n, 30)
    print(
        f"log {n}, files {spans(forwarded())}, forwarder's exit {p.poll()}, its last words: {log('forward').splitlines()[-1]}"
    )
    N["console"] = {"http": "127.0.0.1:7999", "pid": console.pid}
    answers = {name: get(name, "/api/alerts")[0] for name in N if "worker" not in name}
    print("/api/alerts:", answers)
    return (
        held() != n or set(answers.values()) != {200}
    ) and f"{n - held()} alerts are not forwarded after 30 s; the API answers {answers}"


main(body)
