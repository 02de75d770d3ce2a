#!/usr/bin/env python3
"""After an upgrade, the same `seine ingest -r . --more` goes on with its folder.

0.4.0 names that source `.`, and this build after the folder. So it reads the known files again as a new source, and the old source stays open.
With `control` the folder is given by its path."""

import os

from lib.base import CONTROL, D, T, must, say, sh
from lib.operator import NEW, S, alerts, cli, install, main, scans_file, show, status, until, up, verdict


def ingest(hour):
    scans_file(f"ring/{hour}", hour, 10, 1.7e9 + 30 * hour)
    return show(sh(S, "ingest", "--dir", D, "-r", T + "/ring" if CONTROL else ".", "--more", cwd=T + "/ring"))


def named(hour):
    return sum(it["src_ip"].startswith(f"10.{hour}.") for it in alerts())


def body():
    os.mkdir(T + "/ring")
    up()
    must(ingest(1))
    assert until(lambda: named(1) >= 10, 15)
    install(NEW)
    must(cli("upgrade"))
    result = ingest(2)
    is_named = until(lambda: named(2) >= 10, 20)
    say([(it["name"], it["accepted"], it["refused"]) for it in status()["sources"]], verdict())
    if not is_named:
        return "the new file's scanners are not named"
    return result.returncode and f"the ingest exits with {result.returncode}"


main(body, os.environ["SEINE_0_4"])
