#!/usr/bin/env python3
"""A renewed credential.pem with one wrong character in its certificate's signature is taken, not ignored, and nothing is logged.

Open connections go on, so the status stays green. The next plain restart of ANOTHER keeper then stops the cluster's new clients or that keeper.
With `foreign` the file is whole, but of another cluster. With `control` the renewal is whole."""

import sys
import time

from lib.base import CONTROL, D, T, log, must, say
from lib.operator import S, cli, end, init, keeper, main, ready, sh, show, verdict, worker


def body():
    init(3)
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    must(cli("keepers", "wait"))
    if "foreign" in sys.argv:
        must(sh(S, "init", "--dir", T + "/other", "--keeper", "k1=127.0.0.9:7400"))
    must(cli("grant", "keeper", "k1", "--out", T + "/new", d=T + "/other" if "foreign" in sys.argv else D))
    lines = open(T + "/new/credential.pem").read().split("\n")
    if not CONTROL and "foreign" not in sys.argv:
        n = lines.index("-----END CERTIFICATE-----")
        n, at = (n - 1, 2) if len(lines[n - 1]) > 12 else (n - 2, 60)
        lines[n] = lines[n][:at] + "AB"[lines[n][at] == "A"] + lines[n][at + 1 :]
    open(T + "/pem", "w").write("\n".join(lines))
    must(sh("install", "-m", 600, T + "/pem", D + "/access/k1/credential.pem"))
    time.sleep(2)
    say("after the renewal:", verdict(), "| k1 logged:", "keeping the previous" in log("k1"))
    end("k2")
    keeper("k2")
    r = show(cli("keepers", "wait", t=12))
    say("after k2's restart:", verdict())
    if r.returncode:
        return "k1 took the damaged credential, so k2 cannot rejoin after a restart"


main(body)
