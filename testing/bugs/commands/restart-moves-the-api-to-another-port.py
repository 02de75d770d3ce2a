#!/usr/bin/env python3
"""`seine restart` starts each node while its old process is still exiting and holds the HTTP port. The new one takes another port in silence, so the API,
the console and the metrics are gone from the address that `seine up` printed. In `control` each keeper is stopped by hand, and started a second later."""

import time

from lib.base import CONTROL, main, must
from lib.clients import ingest, up
from lib.local import N, cli, nodes, sig, start


def body():
    up()
    keepers = [name for name in N if name.startswith("keeper")]
    for turn in range(3):
        ingest("-r", f"gen:rate=20k,seconds=30,tiny,start={1790000000 + 100 * turn}", "--wait", quiet=True)
        if CONTROL:
            for name in keepers:
                sig("TERM", name)
                time.sleep(1)
                start(name)
                time.sleep(0.5)
                must(cli("keepers", "wait"))
        else:
            must(cli("restart"))
        now = nodes()
        if moved := {name: (N[name]["http"], now[name]["http"]) for name in N if N[name]["http"] != now[name]["http"]}:
            return f"restart {turn + 1} has moved {moved}"


main(body)
