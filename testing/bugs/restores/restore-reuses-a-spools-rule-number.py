#!/usr/bin/env python3
"""A tap spools a datagram that it has thinned for version 2 of the rules. The cluster is restored to version 1, and gets another version 2, which reads that datagram.
It must be named, or counted as refused. With `control` the first version 2 reads it too."""

import os
import shutil
import signal
import time

from lib.base import CONTROL, P, T, must, say
from lib.frames import udp
from lib.operator import alerts, cli, end, ingest, init, keeper, main, ready, sh, status, until, worker
from lib.taps import send, tap

WIDER = ["--rules", T + "/site.seine"]


def body():
    open(WIDER[1], "w").write('use builtin\nrule word { on datagram "word" port 7 { alert client, server } }\n')
    init(1)
    tap("east", witness=False)
    worker("w"), keeper("k1"), ready()
    end("k1")
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    keeper("k1"), ready()
    must(cli("rules", "apply", *(WIDER if CONTROL else ["--set", "port_scan.threshold=50"])))
    ingest("tap")
    assert until(lambda: status()["sources"])
    time.sleep(2)
    P["k1"].send_signal(signal.SIGSTOP)
    send("east", [udp("10.1.1.1", "10.2.2.2", 5000, 7, b"a word")])
    time.sleep(3)
    end("k1", "tap")
    shutil.rmtree(T + "/data")
    os.rename(T + "/copy", T + "/data")
    keeper("k1"), ready()
    must(cli("rules", "apply", *WIDER))
    ingest("tap")
    is_known = until(lambda: status()["packets"]["refused"] or alerts(), 30)
    say(status()["packets"])
    return not is_known and "the datagram was neither named nor refused"


main(body)
