#!/usr/bin/env python3
"""A token that is taken out of --http-tokens stays valid for as long as the --http-tls file is unusable, since the two are read as one.

docs/security.md: "A change to either file takes effect within a second, and an unusable file changes nothing." A renewal leaves the TLS file
without its key, and then a leaked token is replaced. With `control` the TLS file stays whole. Needs openssl and curl."""

import os
import shutil
import time

from lib.base import CONTROL, D, T, log, must, say, spawn
from lib.operator import S, main, sh, until, up

LEAKED, FRESH = "a" * 24, "b" * 24


def ask(token):
    return sh(
        "curl",
        "-sk",
        "--noproxy",
        "*",
        "-o",
        os.devnull,
        "-w",
        "%{http_code}",
        "-H",
        "Authorization: Bearer " + token,
        "https://127.0.0.1:7499/api/alerts",
    ).stdout


def body():
    up()
    must(
        sh(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=localhost",
            "-keyout",
            T + "/key",
            "-out",
            T + "/cert",
        )
    )
    open(T + "/tls", "w").write(open(T + "/cert").read() + open(T + "/key").read())
    open(T + "/tokens", "w").write(LEAKED + "\n")
    spawn(
        "console",
        S,
        "console",
        "--dir",
        D,
        "--http",
        "127.0.0.1:7499",
        "--http-tls",
        T + "/tls",
        "--http-tokens",
        T + "/tokens",
    )
    assert until(lambda: ask(LEAKED) == "200", 10), log("console")
    if not CONTROL:
        shutil.copy(T + "/cert", T + "/tls")
    open(T + "/tokens", "w").write(FRESH + "\n")
    time.sleep(5)
    codes = ask(LEAKED), ask(FRESH)
    say("the removed token gets {}, and the new one {}".format(*codes))
    return codes != ("401", "200") and "the change of tokens has not taken effect after 5 s"


main(body)
