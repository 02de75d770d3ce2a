#!/usr/bin/env python3
"""A worker's credential names no cluster, as before 0.6.0. Another cluster's is put in its place, and the keeper restarts.
The worker must ignore that file, and come back. With `control` the renewal is its own cluster's."""

import re
import shutil

from lib.base import CONTROL, D, T, must
from lib.operator import cli, end, init, keeper, main, ready, scans_file, worker

FILE = "/access/worker/credential.pem"


def body():
    init(1)
    must(cli("init", "--keeper", "other=127.0.0.1:7499", d=T + "/other"))
    shutil.copy((D if CONTROL else T + "/other") + FILE, T + "/renewal")
    text = open(D + FILE).read()
    open(D + FILE, "w").write(re.sub(r"(?m)^cluster .*\n", "", text))
    keeper("k1"), worker("w"), ready()
    shutil.copy(T + "/renewal", D + FILE)
    end("k1")
    keeper("k1")
    r = cli("ingest", "-r", scans_file("a", 1, 5, 1.7e9), "--wait", t=30)
    return r.returncode and "the worker has taken another cluster's credential"


main(body)
