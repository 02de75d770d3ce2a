#!/usr/bin/env python3
"""One of two taps is cut off for 55 s, while the other's frames raise thousands of alerts a second. Every replica of the alert log holds
each open provisional alert whole, and nothing is charged with them. The repair then comes on top, and the keeper passes its --memory.
The control has no cut."""

import time

from lib import record
from lib.base import CONTROL, main, say
from lib.record import cut, ingest, procs, status, tap, until, up, wire

LIMIT = 256


def memory(field):
    return next(int(row.split()[1]) for row in open(f"/proc/{procs['k1'].pid}/status") if row.startswith(field)) >> 10


def look():
    now = status()
    say(
        now.get("alerts"),
        memory("VmRSS"),
        memory("VmHWM"),
        (now.get("waiting") or {}).get("no_provisional"),
        now.get("packets", {}).get("refused"),
        [it["kind"] for it in now.get("named_problems", [])],
    )


def body():
    record.MEMORY[0] = f"{LIMIT}MiB"
    rule = "rule r{} {{\n param window = 1s\n on packet {{ if server_port == 7 {{ alert client, client_port with {{ server }} }} }}\n}}\n"
    open("site.seine", "w").write("".join(map(rule.format, range(50))))
    up(1, 1, "--shards 8", "site.seine")
    tap("east", "west", witness=False)
    [ingest(it, it) for it in ("east", "west")]
    until(lambda: len(status()["sources"]) == 2, 20, "taps")
    wire(["east"], seconds=900, rate=700, reads=0)
    time.sleep(2)
    cure = (lambda: None) if CONTROL else cut([("west", "k1")])
    for _ in range(11):
        time.sleep(5)
        look()
    cure()
    for _ in range(3):
        time.sleep(5)
        look()
    return memory("VmHWM") > LIMIT and f"the keeper took {memory('VmHWM')} MiB of {LIMIT}"


main(body)
