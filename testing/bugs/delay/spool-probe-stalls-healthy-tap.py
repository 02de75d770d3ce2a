#!/usr/bin/env python3
"""The cluster is healthy, so no frame needs the spool. The file system of east's spool then takes no write for 24 s, as in a snapshot
or when its disk hangs. East's reader stops, since it tests that disk every 5 s on its own thread. So all taps' alerts wait for 13 s
and east is left behind, and frames that it holds are refused as `late`. With `control` the file system is not frozen."""

from lib.base import CONTROL, T, main, sh
from lib.live import at, await_sources, delays, finish, ingest, problems, traffic, up
from lib.local import follow
from lib.taps import tap


def body():
    disk = T + "/disk"
    r = sh(
        "sh",
        "-ec",
        f"truncate -s 256M {disk}.img; mkfs.ext4 -q {disk}.img; mkdir {disk}; mount -o loop {disk}.img {disk}",
    )
    assert r.returncode == 0, r.stderr
    up()
    tap("east", "west")
    follow()
    east = ingest("east", "east", flags=["--spool-dir", disk])
    ingest("west", "west")
    await_sources("east", "west")
    traffic("east", "west")
    at(3)
    try:
        assert CONTROL or sh("fsfreeze", "-f", disk).returncode == 0
        at(27)
        print("meanwhile:", problems())
    finally:
        sh("fsfreeze", "-u", disk)
    at(34)
    missing, extra, count = finish()
    worst = max(delay for _, delay in delays())
    east.kill()
    east.wait()
    sh("umount", disk)
    refused = count["east"]["refused"]
    return [
        b
        for b in (
            refused and f"{refused} frames were refused",
            missing and f"{len(missing)} alerts are missing",
            worst > 3 and f"alerts took {worst} s",
        )
        if b
    ]


main(body)
