#!/usr/bin/env python3
"""Each busy file that is ingested under its own name stays in every keeper's memory and snapshots for good (O4, C7).

A source is named after its file by default. Its ledger keeps the digests of its last second, 8 MB at 1 Mpps, also when time
has long passed it. Keepers pass --memory and stay there after a restart, while the status says "0%" and "Keeping up."
In `control` all files have one name.
"""

import json

from lib.base import CONTROL, D, main
from lib.clients import T0, up
from lib.local import N, cli

FILES, LIMIT_MIB = 45, 512


def heaps():
    lines = [line for name, it in N.items() if "keeper" in name for line in open(f"/proc/{it['pid']}/status")]
    return [int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon")]


def body():
    up()
    for nth in range(FILES):
        trace = f"gen:seed={nth},rate=1M,seconds=1,cut,taps=1,attacks=none,start={T0 + nth * 3600}"
        assert cli("ingest", "-r", f"east{'' if CONTROL else nth}={trace}", "--wait").returncode == 0
    print("keepers' heaps in MiB, with --memory 1GiB:", heaps(), "\n" + cli("status").stdout[:240])
    cli("down")
    assert cli("up", "--memory", f"{LIMIT_MIB}MiB").returncode == 0
    N.update({it["name"]: it for it in json.load(open(D + "/nodes.json"))})
    print(f"after a restart with --memory {LIMIT_MIB}MiB:", heaps())
    return min(heaps()) > LIMIT_MIB * 0.75 and "idle keepers with no state hold the ended files' digests"


main(body)
