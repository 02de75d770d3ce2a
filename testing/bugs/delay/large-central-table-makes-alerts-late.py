#!/usr/bin/env python3
"""A rule keeps a key for each frame in the central partition, which is one cell. Whenever that is saved or its table grows, all alerts wait.
With no fault, each must come within 2 s. With `control` the same updates go to 1,000 keys.
It takes four minutes, and needs a machine that does nothing else."""

from lib.base import CONTROL, T, main
from lib.live import await_sources, delays, flood, ingest, traffic, up
from lib.local import follow, status
from lib.taps import tap

RULES = f"""use builtin
rule hoard {{
    param window = 1h
    table seen[addr, addr, int]: value<int> within window
    table total: value<int> within window
    on packet {{
        if proto != UDP or server_port != 7 {{ return }}
        total = total + 1
        seen[client, server, total{" % 1000" if CONTROL else ""}] = 1
        if total == 0 {{ alert client }}
    }}
}}
"""


def body():
    with open(T + "/hoard.seine", "w") as file:
        file.write(RULES)
    up("--memory", "8GiB", "--rules", T + "/hoard.seine")
    tap("east", witness=False)
    ingest("east", "east", ring="128MiB")
    await_sources("east")
    follow()
    traffic("east", every=0.1)
    for _ in range(24):
        flood("east", 100_000, 10)()
        longest = max(delay for _, delay in delays())
        print(f"the latest alert took {longest} s, with {status()['store_state_bytes'] >> 20} MiB in the store")
        if longest > 2:
            return f"an alert took {longest} s"


main(body)
