#!/usr/bin/env python3
"""Under the built-in rules, a feed of two addresses changes 200 times beside a quiet tap. The ingress keeps the whole text of the rules
for each version, for good. At one load a minute that is 200 MB a day for each tap. The control loads the same entries each time."""

import time

from lib.base import CONTROL, main, say
from lib.record import ingest, must, procs, tap, up, wire


def heap():
    return (
        next(int(row.split()[1]) for row in open(f"/proc/{procs['ingress'].pid}/status") if row.startswith("RssAnon"))
        / 1024
    )


def body():
    up(1, 1, "--shards 8 --network ours=100.64.0.0/10 --tune checkpoint_after_ms=1000 --tune batch_ms=20", None)
    tap("east", witness=False)
    ingest("ingress", "east", ring="16MiB")
    wire(["east"], seconds=900, rate=20, reads=0)
    sizes = []
    for n in range(1, 201):
        open("feed.txt", "w").write(f"203.0.113.7\n198.18.0.{1 if CONTROL else n}\n")
        must("lists", "load", "threats", "feed.txt")
        time.sleep(0.1 * CONTROL)
        if n % 40 == 0:
            sizes.append(heap())
            say(n, "loads:", round(sizes[-1], 1), "MiB")
    return sizes[-1] - sizes[0] > 10 and f"160 loads have cost the ingress {sizes[-1] - sizes[0]:.0f} MiB"


main(body)
