#!/usr/bin/env python3
"""docs/operations.md: after a restore, start `seine ingest` again, "and a tap's lost frames count as `missed`". But it waits for ever for
the ingress that wrote when the copy was made, unless the spool folder's `writers` file lists that one. 0.4.0 wrote no such file.
Here a copy is made under 0.4.0, the ingress is stopped for the upgrade and started after it, and the copy is restored. No alert comes any more.
With `key` all runs on this release, and the ingress's storage key is changed at that restart, which makes the file unreadable.
With `control` all runs on this release, and the key stays."""

import glob
import os
import shutil
import signal
import sys
import time

from lib.base import CONTROL, D, P, T, must, say
from lib.local import key
from lib.operator import NEW, S, alerts, cli, end, ingest, install, main, scan, sh, until, up, verdict
from lib.taps import send, tap

KEY = "key" in sys.argv


def is_named(scanner):
    send("east", scan(scanner))
    return until(lambda: any(key(a)[1].startswith(scanner + " ") for a in alerts()), 20)


def start(name):
    ingest(name, "east", "--spool-dir", T + "/spool")
    time.sleep(3)


def body():
    up("--shards", 16)
    tap("east")
    start("first")
    assert is_named("10.1.1.1")
    must(cli("down"))
    must(sh("cp", "-a", D + "/data", T + "/copy"))
    up()
    assert is_named("10.1.1.2")
    end("first", sig=signal.SIGTERM)
    install(NEW)
    must(cli("upgrade"))
    if KEY and not CONTROL:
        must(sh(S, "init", "--dir", T + "/new", "--keeper", "unused=localhost:1"))
        [os.remove(old) for old in glob.glob(D + "/storage-*")]
        [shutil.copy(new, D) for new in glob.glob(T + "/new/storage-*")]
    start("second")
    assert is_named("10.1.1.3")
    must(cli("down"))
    shutil.rmtree(D + "/data")
    must(sh("cp", "-a", T + "/copy", D + "/data"))
    up()
    P["second"].wait(30)
    start("third")
    if not is_named("10.1.1.4"):
        say(verdict())
        return "the restarted tap sends nothing, and all alerts wait"


main(body, None if CONTROL or KEY else os.environ["SEINE_0_4"])
