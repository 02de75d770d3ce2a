#!/usr/bin/env python3
"""docs/security.md: a change to the tokens takes effect within a second. A request that was waiting for alerts still gets them.

With `pipe`, the tokens come from a pipe, as from `--http-tokens <(command)`, and must go on working. With `control` they stay in a file."""

import os
import subprocess as sp
import sys
import time

from lib.base import CONTROL, D, S, T, main, spawn
from lib.clients import ingest, pcap, scans, until, up

TOKEN = "0123456789abcdef01234567"


def ask(query):
    words = ["curl", "-s", "--noproxy", "*", "-o", os.devnull, "-w", "%{http_code}", "--oauth2-bearer", TOKEN]
    return sp.Popen([*words, "http://127.0.0.1:7999/api/alerts?" + query], stdout=sp.PIPE, text=True)


def keep(text):
    with open(T + "/tokens", "w") as file:
        file.write(text)


def body():
    up("--shards", 16)
    keep(TOKEN)
    is_piped = "pipe" in sys.argv
    tokens = f"<(cat {T}/tokens)" if is_piped and not CONTROL else T + "/tokens"
    spawn("console", "bash", "-c", f"exec {S} console --dir {D} --http 127.0.0.1:7999 --http-tokens {tokens}")
    assert until(lambda: ask("").communicate()[0] != "000")
    waiting = ask("wait=20")
    time.sleep(0.5)
    is_revoked = not (is_piped or CONTROL)
    keep("" if is_revoked else TOKEN)
    time.sleep(1.5)
    ingest("-r", pcap("tap", scans(0, 1)), "--wait", quiet=True)
    codes = [waiting.communicate()[0], ask("").communicate()[0]]
    return codes != ["401" if is_revoked else "200"] * 2 and f"the waiting request and a new one get {codes}"


main(body)
