#!/usr/bin/env python3
"""After a change of authority, a keeper that the new authority grants runs with another charter, and alerts silently go missing.

`seine init` in a new folder is the only way to get a new authority. The four steps of docs/security.md are followed under a live tap, and then
"Replace a keeper" with `seine grant --dir NEW keeper k4`. k4's charter.json has another id, secret and rules, and nothing checks it: k4 builds
control's state on it. The cluster must either keep its alerts and rules, or turn k4 away. With `control` k4 is given the old charter.json."""

import os
import re
import shutil
import signal
import sys
import time

from lib.base import CONTROL, D, T, must, say
from lib.local import wait_for_taps
from lib.operator import ADDRESS, S, cli, end, finish, ingest, init, keeper, main, ready, sh, status, traffic, worker
from lib.taps import tap

K, N, RULES = ["k1", "k2", "k3"], T + "/new", ["--set", "address_scan.threshold=28"]


def certificate(folder):
    return re.search(
        r"-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----\n", open(folder + "/authority.pem").read(), re.S
    )[0]


def put(source, more):
    for holder in [""] + ["/access/" + n for n in K + ["worker", "ingress", "reader"]]:
        path = f"{D}{holder}/credential.pem"
        open(path + ".new", "w").write(open(f"{source}{holder}/credential.pem").read() + more)
        os.chmod(path + ".new", 0o600)
        os.rename(path + ".new", path)


def threshold():
    return re.search(r"address_scan.threshold=(\d+)", must(cli("rules", "show")).stdout)[1]


def body():
    same = "same-flags" in sys.argv  # Even then the secret differs.
    init(3, *RULES)
    [keeper(k) for k in K]
    worker("w1")
    worker("w2")
    ready()
    tap("east")
    ingest("in", d=D + "/access/ingress")
    time.sleep(2)
    wait_for_taps("east")
    traffic()
    must(
        sh(
            S,
            "init",
            "--dir",
            N,
            "--shards",
            32,
            *RULES * same,
            *[w for k in K for w in ("--keeper", f"{k}={ADDRESS[k]}")],
        )
    )
    put(D, certificate(N))
    put(N, certificate(D))
    put(N, "")
    for k in K:
        must(cli("keepers", "wait"))
        end(k, sig=signal.SIGTERM)
        keeper(k)
        time.sleep(1)
    must(cli("keepers", "wait"))
    time.sleep(5)
    must(sh(S, "grant", "--dir", N, "keeper", "k4", "--out", D + "/access/k4"))
    if CONTROL:
        shutil.copy(D + "/charter.json", D + "/access/k4")
    keeper("k4")
    time.sleep(2)
    if cli("keepers", "remove", "k1", t=30).returncode == 0:
        end("k1")
    time.sleep(12)
    leader = status()["groups"][0]["leader"]
    shown = threshold()
    say("control is led by", leader, "and shows the threshold", shown)
    end("w1", sig=signal.SIGTERM)
    worker("w1")
    time.sleep(12)  # An ordinary restart of a worker node.
    missing, extra, _ = finish(5, rules=RULES)
    return [
        why
        for why, is_so in (
            (f"{len(missing)} alerts are missing", missing),
            (f"{len(extra)} are extra", extra),
            ("the rules have changed", shown != "28"),
        )
        if is_so
    ]


main(body)
