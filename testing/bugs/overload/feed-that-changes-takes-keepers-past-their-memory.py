#!/usr/bin/env python3
"""A feed of two addresses is loaded 100 times beside a quiet tap, as in 100 minutes of one that changes every minute. The site's rules
have 370 kB. Checkpoints pass each version, but the stores keep its whole text, so the keeper passes its --memory with no problem named.
The control loads the same entries each time."""

from lib import record
from lib.base import CONTROL, main, say
from lib.record import ingest, must, procs, status, tap, up, wire

LIMIT = 256


def peak():
    return next(int(row.split()[1]) for row in open(f"/proc/{procs['k1'].pid}/status") if row.startswith("VmHWM")) >> 10


def body():
    record.MEMORY[0] = f"{LIMIT}MiB"
    open("site.seine", "w").write("use builtin\n" + "".join(f"# Note {i}: {'x' * 80}\n" for i in range(4000)))
    up(1, 1, "--shards 8 --partitions 3 --network ours=100.64.0.0/10 --tune checkpoint_after_ms=1000", "site.seine")
    tap("east", witness=False)
    ingest("ingress", "east")
    wire(["east"], seconds=900, rate=20, reads=0)
    for n in range(1, 101):
        open("feed.txt", "w").write(f"203.0.113.7\n198.18.0.{1 if CONTROL else n}\n")
        must("lists", "load", "threats", "feed.txt")
        if n % 20 == 0:
            say(n, "loads:", peak(), "MiB", [it["kind"] for it in status()["named_problems"]])
    return peak() > LIMIT and f"the keeper took {peak()} MiB of {LIMIT}"


main(body)
