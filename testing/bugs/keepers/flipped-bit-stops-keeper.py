#!/usr/bin/env python3
"""One bit is flipped in a small file of a stopped keeper's data folder. The keeper should repair itself from the others, and
refuses to start instead, for ever. Each of `layouts/1.json`, `identity.json` and `map` is tried at a few places.
Argument: `control` flips nothing."""

import collections
import glob
import os
import time

from lib.base import CONTROL, main, say
from lib.core import alive, cli, data, log, sig, up
from lib.local import start


def body():
    up("--workers", 2)
    k, stops = "keeper-2", collections.Counter()
    assert cli("ingest", "-r", "gen:seed=1,rate=20k,seconds=5", "--wait").returncode == 0
    small = [
        f
        for f in glob.glob(data(k) + "/*") + glob.glob(data(k) + "/layouts/*")
        if os.path.isfile(f) and os.path.getsize(f)
    ]
    for path in small:
        name, size = os.path.relpath(path, data(k)), os.path.getsize(path)
        places = sorted(
            {size * i // 21 for i in range(1, 21)} | set(range(2, min(size, 42), 4))
            if name == "map"
            else {size * i // 21 for i in range(1, 21)}
        )
        for at in places:
            sig("KILL", k)
            whole = open(path, "rb").read()
            told = len(log(k))
            if not CONTROL:
                open(path, "wb").write(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
            start(k)
            until = time.time() + 5
            while alive(k) and "keeper started" not in log(k)[told:] and time.time() < until:
                time.sleep(0.02)
            if not alive(k):
                if not stops[name]:
                    say(f"{name}, byte {at}:", log(k)[told:].strip().split("\n")[-1][:330])
                stops[name] += 1
            sig("KILL", k)
            open(path, "wb").write(whole)
        say(f"{name}: {stops[name]} of {len(places)} flips stop the keeper")
    return +stops and f"the keeper does not start: {dict(+stops)}"


main(body)
