#!/usr/bin/env python3
"""One byte of a stopped keeper's `identity.json` or `layouts/1.json` is damaged in two bits. The keeper sees that the file fails its
checksum, believes it all the same, and refuses to start. Argument: `control` flips one bit at the same places."""

import collections
import time

from lib.base import CONTROL, main, say
from lib.core import alive, cli, data, log, sig, up
from lib.local import start


def body():
    up("--workers", 2)
    k, stops = "keeper-2", collections.Counter()
    assert cli("ingest", "-r", "gen:seed=1,rate=5k,seconds=2", "--wait").returncode == 0
    for name in "identity.json", "layouts/1.json", "map":
        sig("KILL", k)
        path = f"{data(k)}/{name}"
        whole = open(path, "rb").read()
        places = range(64) if name == "map" else [len(whole) * i // 21 for i in range(1, 21)]
        for at in places:
            told = len(log(k))
            open(path, "wb").write(whole[:at] + bytes([whole[at] ^ (1 if CONTROL else 3)]) + whole[at + 1 :])
            start(k)
            until = time.time() + 5
            while alive(k) and "keeper started" not in log(k)[told:] and time.time() < until:
                time.sleep(0.02)
            if not alive(k):
                stops[name] or say(f"{name}, byte {at}:", log(k)[told:].strip().split("\n")[-1][-330:])
                stops[name] += 1
            sig("KILL", k)
        open(path, "wb").write(whole)
        say(f"{name}: {stops[name]} of {len(places)} stop the keeper")
    return +stops and f"the keeper does not start: {dict(+stops)}"


main(body)
