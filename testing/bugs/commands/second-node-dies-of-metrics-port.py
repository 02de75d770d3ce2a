#!/usr/bin/env python3
"""The shipped Prometheus file gives every node `--http 0.0.0.0:7480`. Where a keeper and a worker node share a machine,
the second to start exits. With `control`, it has another port."""

import os

from lib.base import CONTROL, T, log, must
from lib.operator import init, keeper, main, sh, status, tail, until, worker


def body():
    pem, tokens = T + "/http.pem", T + "/tokens"
    must(sh(*"openssl req -x509 -newkey ed25519 -nodes -subj /CN=localhost".split(), "-keyout", pem, "-out", pem))
    open(tokens, "w").write("0123456789abcdef" * 3 + "\n")
    os.chmod(tokens, 0o600)
    guards = ["--http-tls", pem, "--http-tokens", tokens]
    init(1)
    keeper("k1", "--http", "0.0.0.0:7480", *guards)
    assert until(status), tail("k1")
    second = worker("w1", "--http", "0.0.0.0:7481" if CONTROL else "0.0.0.0:7480", *guards)
    assert until(lambda: second.poll() is not None or status().get("workers")), tail("w1")
    assert second.poll() is None or "in use" in log("w1"), tail("w1")
    return second.poll() is not None and f"the worker node exited: {tail('w1', 1)}"


main(body)
