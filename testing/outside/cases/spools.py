"""Spools that fill or cannot be read."""

import os
import subprocess as sp
from time import sleep

from registry import case
from rig import ONE_WAY, Rig
from wire import udp


@case()
def spool_full(r: Rig) -> None:
    r.up(ONE_WAY, flags={"ret": "--spool 1MiB", "east": "--spool 1MiB"}, real=False, rate=15000)
    with r.fault("spool fills", outage=True, loses="east ret", shows=True, rest=12):
        r.pause(25, "k1", "k3")
    r.must_have_lost("east", "refused")


@case()
def spool_disk_full(r: Rig) -> None:
    os.mkdir("spool-east")
    sp.run("mount -t tmpfs -o size=200k none spool-east".split(), check=True)
    r.up(real=False, rate=3000)
    with r.fault("the spool's disk fills, and its ingress is stopped", outage=True, loses="east", shows=True, rest=10):
        r.signal("STOP", "k1", "k3")
        sleep(12)
        r.signal("TERM", "east")
        r.procs["east"].wait(20)
        r.start("east")
        sleep(5)
        r.signal("CONT", "k1", "k3")
    r.must_have_lost("east", "refused", "missed")


@case()
def spool_without_key(r: Rig) -> None:
    r.up(real=False)
    with r.fault("a spool's key is replaced", outage=True, loses="east", rest=8):
        r.signal("STOP", "k1", "k2")
        sleep(4)
        r.signal("KILL", "east")
        sp.run(
            "cp -a c/access/ingress other; rm other/storage-*.key; cp c/storage-*.key other/", shell=True, check=True
        )
        r.commands["east"][2] = "other"
        r.start("east")
        sleep(3)
        r.signal("CONT", "k1", "k2")


@case()
def spool_of_whole_frames(r: Rig) -> None:
    """After a change of rules, frames are kept whole in an outage. That must cost none that fits when thinned."""
    os.mkdir("spool-west")
    sp.run("mount -t tmpfs -o size=16m none spool-west".split(), check=True)
    r.up(flags={"east": "--spool 8MiB"}, real=False)
    r.must("rules", "apply", "--set", "nxdomain_burst.ignore_clients=127.9.9.9")
    sleep(2)
    with r.fault("two keepers pause", outage=True, shows=True, rest=10):
        r.signal("STOP", "k1", "k3")
        for _ in range(200):
            for tap in r.wires.taps:
                r.wires.put(tap, [udp("127.8.0.1", "127.8.0.2", 9, os.urandom(1400)) for _ in range(200)])
            sleep(0.1)
        r.signal("CONT", "k1", "k3")
