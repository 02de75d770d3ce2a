#!/usr/bin/env python3
"""Other programs leave 100 MiB on each keeper's disk, on which a tap's alerts go on. A list of 58 MiB is loaded, twice. No load waits or is refused for
its room, so the disks fill. Argument: `control` loads a hundredth of it."""

import time

from lib.base import CONTROL, T, main, must, say, sh, until
from lib.core import cli, data, scan, up, verdict
from lib.live import await_sources, ingest, send, traffic
from lib.load_rig import KEEPERS, free, small_disks
from lib.taps import tap


def is_named(host):
    send("east", scan(host))
    return until(lambda: host in cli("alerts", t=3).stdout, 45, 0.5)


def body():
    up("--memory", "4GiB", "--workers", 1, "--shards", 16)
    small_disks("600m")
    for k, mib in zip(KEEPERS, free(), strict=True):
        must(sh("fallocate", "-l", f"{mib - 100}M", data(k) + "/other"))
    tap("east", witness=False)
    ingest("east", "east")
    await_sources("east")
    traffic("east")
    assert is_named("10.8.8.8")
    names = "".join(f"{'a' * 50}.{'b' * 50}.h{n}.example\n" for n in range(4_800 if CONTROL else 480_000))
    for version in range(2):
        with open(T + "/feed.txt", "w") as feed:
            feed.write(f"{names}v{version}.example\n")
        load = cli("lists", "load", "threats", T + "/feed.txt", t=20)
        time.sleep(2)
        say("exit", load.returncode, "free MiB", free())
    goes_on = is_named("10.9.9.9")
    say(free(), verdict())
    return not goes_on and f"a scan is not named after 45 s; free MiB: {free()}"


main(body)
