"""Keepers and workers that are killed, paused, cut off or damaged."""

import random
import time
from time import sleep

from registry import case
from rig import ONE_WAY, Rig


@case()
def calm(r: Rig) -> None:
    r.up(ONE_WAY)
    sleep(20)


@case()
def keepers3(r: Rig) -> None:
    r.up(ONE_WAY)
    r.save("k2")
    with r.fault("kill leader", shows=True, rest=0):
        r.crash(6, r.leader("journal"))
    r.must("keepers", "wait")
    with r.fault("pause leader", rest=1):
        r.pause(5, r.leader("control"))
    with r.fault("cut leader", rest=1):
        r.cut(5, r.leader("alert-log"))
    for keeper, how in (("k2", "old"), ("k1", "empty"), ("k3", "flip")):
        with r.fault(how, rest=1):
            r.must("keepers", "wait")
            r.damage(keeper, how)
            r.start(keeper)
            sleep(3)
            r.must("keepers", "wait")
    with r.fault("kill all", outage=True, shows=True):
        r.crash(8, *r.keepers, "w1", "w2")


@case()
def keepers5(r: Rig) -> None:
    r.up(keepers=5)
    for group in ("alert-log", "journal"):
        lead = r.leader(group)
        a, b, c, d = [k for k in r.keepers if k != lead]
        r.save(a)
        with r.fault(
            f"{group}: leader and two others commit alone, then it pauses and they lose their disks",
            outage=True,
            rest=1,
        ):
            r.signal("STOP", c, d)
            sleep(4)
            r.signal("STOP", lead)
            r.damage(a, "old")
            r.damage(b, "empty" if group == "journal" else "flip")
            r.crash(0, c, d)
            r.start(a, b)
            sleep(10)
            r.signal("CONT", lead)
            r.must("keepers", "wait")
    with r.fault("power loss, four return", outage=True, shows=True):
        r.signal("KILL", *r.keepers)
        r.start(*r.keepers[:4])
        sleep(7)
        r.must("keepers", "presume-lost", "k5", "--disks-are-intact")


@case()
def workers(r: Rig) -> None:
    r.up(ONE_WAY, rate=1500)
    with r.fault("kill worker", rest=2):
        r.crash(3, "w1")
    with r.fault("pause worker", rest=2):
        r.pause(5, "w2")
    with r.fault("cut worker", rest=2):
        r.cut(5, "w1")
    with r.fault("rescale", rest=2):
        r.worker("w3")
        sleep(1)
        r.must("scale", 6)
        r.must("scale", 1)
        r.must("scale", 4)
        r.signal("TERM", "w2")
    with r.fault("no workers", outage=True, shows=True):
        r.crash(16, "w1", "w3")


@case()
def starved_keeper(r: Rig) -> None:
    r.up(rate=1500, real=False)
    keeper = r.leader("journal")
    with r.fault("one keeper runs 1 ms in 100"):
        end = time.time() + 25
        while time.time() < end:
            r.pause(0.099, keeper)
            sleep(0.001)


@case()
def status_after_outage(r: Rig) -> None:
    r.poll_every = 0.01
    r.up("east:east", real=False)
    for _ in range(3):
        with r.fault("all keepers restart", outage=True, rest=4):
            r.crash(6, *r.keepers)
        with r.fault("two keepers pause", outage=True, rest=4):
            r.pause(6, "k1", "k3")


@case()
def status_after_presume_lost(r: Rig) -> None:
    r.poll_every = 0.01
    r.up("east:east", real=False)
    for k in ("k1", "k2", "k3"):
        with r.fault("power loss, two return", outage=True, rest=2):
            r.signal("KILL", *r.keepers)
            r.start(*[o for o in r.keepers if o != k])
            sleep(6)
            r.must("keepers", "presume-lost", k, "--disks-are-intact")
        r.start(k)
        sleep(2)
        r.must("keepers", "wait")


@case()
def aged(r: Rig) -> None:
    """Random faults that may lose nothing, for `--age` seconds."""
    r.up(ONE_WAY, keepers=5, workers=3, period=2)
    rand, end = random.Random(r.seed), time.time() + r.setup.age
    writer = "east"
    for i in range(1000):
        if time.time() > end:
            break
        r.must("keepers", "wait")
        a, b = rand.sample(r.keepers, 2)
        w = rand.choice(["w1", "w2", "w3"])
        t = rand.uniform(1, 8)
        kind = rand.choice("kill pause cut disks worker worker-pause worker-cut scale tap-pause handover all".split())
        with r.fault(f"{kind} {a} {b} {w}", outage=kind == "all", rest=rand.choice([2, 6, 25])):
            match kind:
                case "kill":
                    r.crash(t, a, b)
                case "pause":
                    r.pause(t, a, b, w)
                case "cut":
                    r.cut(t, a, b)
                case "disks":
                    r.save(a)
                    sleep(t)
                    r.damage(a, "old")
                    r.damage(b, rand.choice(["empty", "flip"]))
                    r.start(a, b)
                    sleep(3)
                case "worker":
                    r.crash(t, w)
                case "worker-pause":
                    r.pause(t, w)
                case "worker-cut":
                    r.cut(t, w)
                case "scale":
                    r.must("scale", rand.randint(1, 6))
                case "tap-pause":
                    r.pause(t, rand.choice(["out", "ret"]))
                case "handover":
                    r.ingest(f"east{i}", "east")
                    r.procs[writer].wait(30)
                    writer = f"east{i}"
                case "all":
                    r.crash(t, *r.keepers, w)
