#!/usr/bin/env python3
"""docs/security.md, "Changing the authority" (S11, S12, O8), on a cluster that 6cdc6deb has restored from a backup.

After the upgrade, the four steps are taken as written. The worker node calls its own cluster's new credential another cluster's,
keeps the old one, and is shut out when the keepers restart. With `control` 6cdc6deb makes the cluster with `init`."""

import os
import re
import shutil
import signal

from lib.base import CONTROL, D, T, log, must, say, spawn
from lib.operator import (
    ADDRESS,
    NEW,
    S,
    alerts,
    cli,
    end,
    init,
    install,
    keeper,
    main,
    ready,
    scans_file,
    sh,
    show,
    tail,
    until,
    up,
    verdict,
    worker,
)

KEEPERS = ["k1", "k2", "k3"]
HOLDERS = [("keeper", k) for k in KEEPERS] + [(role, role) for role in ("worker", "ingress", "reader")]


def certificate(folder):
    return re.search("-----BEGIN CERT.*", open(folder + "/authority.pem").read(), re.S)[0]


def put(path, text):
    with open(path + ".new", "w") as file:
        file.write(text)
    os.rename(path + ".new", path)


def start_all():
    for k in KEEPERS:
        keeper(k)
    worker("w1")


def body():
    if CONTROL:
        init()
        start_all()
    else:
        up("--shards", 32, d=T + "/first")
        must(cli("backup", "--to", T + "/backup", d=T + "/first"))
        must(cli("down", d=T + "/first"))
        founders = [word for k in KEEPERS for word in ("--keeper", f"{k}={ADDRESS[k]}")]
        restore = spawn("restore", S, "restore", "--from", T + "/backup", "--dir", D, *founders)
        assert until(lambda: "Copy each" in log("restore"))
        start_all()
        assert restore.wait(60) == 0
    ready()
    must(cli("keepers", "wait"))
    end("w1", sig=signal.SIGTERM)
    end(*KEEPERS, sig=signal.SIGTERM)
    install(NEW)
    start_all()
    ready()

    must(sh(S, "init", "--dir", T + "/new", "--keeper", "unused=localhost:1"))
    old, new = certificate(D), certificate(T + "/new")
    files = {f"{D}/access/{name}/credential.pem": (role, name) for role, name in HOLDERS}
    files[D + "/credential.pem"] = ("operator", "operator")
    for path in files:
        put(path, open(path).read() + new)
    shutil.copy(T + "/new/authority.pem", D)
    for path, (role, name) in files.items():
        must(cli("grant", role, name, "--out", f"{T}/renewed/{name}"))
        put(path, open(f"{T}/renewed/{name}/credential.pem").read() + old)
    for path in files:
        put(path, open(path).read().removesuffix(old))
    for k in KEEPERS:
        show(cli("keepers", "wait", t=10))
        end(k, sig=signal.SIGTERM)
        keeper(k)
    show(cli("keepers", "wait", t=10))

    show(cli("ingest", "-r", scans_file("scans", 1, 10, 1_700_000_000), "--wait", t=25))
    say(verdict())
    say(tail("w1"))
    saved = len(alerts())
    return (
        saved != 10
        and f"{saved} of 10 alerts; the worker node says {re.findall('keeping the previous.*', log('w1'))[:1]}"
    )


main(body, os.environ["SEINE_FORMAT_6"])
