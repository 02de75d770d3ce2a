#!/usr/bin/env python3
"""One ended file of 1 Mpps makes all later traffic take the keepers past --memory, with no state and a green status (O4, C7).

The digests of a source's last second make each snapshot of its journal 10 to 20 MB. One is taken for each twice as much of
log, and all wait in memory until the journal is trimmed. In `control` the first file is a quiet one.
"""

import json

from lib.base import CONTROL, D, main, sh
from lib.clients import T0
from lib.local import N, cli

LIMIT_MIB = 256


def body():
    sh("ip", "link", "set", "lo", "up")
    assert cli("up", "--workers", 2, "--memory", f"{LIMIT_MIB}MiB").returncode == 0
    N.update({it["name"]: it for it in json.load(open(D + "/nodes.json"))})
    for name, spec in (
        ("first", f"rate={'1k' if CONTROL else '1M'},seconds=1,start={T0}"),
        ("east", f"rate=1M,seconds=70,start={T0 + 900}"),
    ):
        run = cli("ingest", "-r", f"{name}=gen:{spec},cut,taps=1,attacks=none", "--wait")
        assert run.returncode == 0, run.stderr
    lines = [line for name, it in N.items() if "keeper" in name for line in open(f"/proc/{it['pid']}/status")]
    heaps = [int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon")]
    print("keepers' heaps in MiB:", heaps, "\n" + cli("status").stdout[:240])
    return max(heaps) > LIMIT_MIB and f"a keeper has {max(heaps)} MiB, with --memory {LIMIT_MIB}MiB"


main(body)
