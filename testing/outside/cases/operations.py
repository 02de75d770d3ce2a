"""Reshapes, lists, backups, waits and floods, each with a random fault in its middle."""

import json
import random
import subprocess as sp
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import sleep

from judge import key, meta
from registry import PLAIN, case
from rig import ONE_WAY, Rig
from wire import host, tcp

Operation = Callable[[Rig, random.Random], None]
GROUPS = "control journal partition alert-log vault".split()


def fail_a_node(r: Rig, rand: random.Random, during: str) -> None:
    kind = rand.choice("kill pause cut kill pause cut empty old flip all".split())
    spares_keepers = kind in ("kill", "pause", "cut") and rand.random() < 0.4
    node = rand.choice(["w1", "w2"]) if spares_keepers else r.leader(rand.choice(GROUPS))
    seconds = rand.choice([0.2, 1.5, 3, 6])
    with r.fault(f"{kind} {node} for {seconds} s in {during}", outage=kind == "all", rest=0):
        match kind:
            case "kill":
                r.crash(seconds, node)
            case "pause":
                r.pause(seconds, node)
            case "cut":
                r.cut(seconds, node)
            case "all":
                r.crash(seconds, *r.keepers, "w1", "w2")
            case _:
                r.save(node)
                sleep(seconds if kind == "old" else 0)
                r.damage(node, kind)
                r.start(node)
                sleep(3)
    r.must("keepers", "wait")


def under_faults(r: Rig, seconds: float, *operations: Operation) -> None:
    rand, end = random.Random(r.seed), time.time() + seconds
    with ThreadPoolExecutor() as pool:
        while time.time() < end:
            operation = rand.choice(operations)
            running = pool.submit(operation, r, random.Random(rand.random()))
            sleep(rand.uniform(0, 1))
            fail_a_node(r, rand, operation.__name__)
            running.result()


def reshape(r: Rig, rand: random.Random) -> None:
    shape = dict(journals=rand.randint(1, 5), partitions=rand.randint(1, 6))
    r.must("reshape", *(f"--{tier}={number}" for tier, number in shape.items()))
    while not (status := r.status()).get("groups"):
        sleep(0.3)
    if any(status[tier] != number for tier, number in shape.items()):
        r.notes.append(f"shape: {shape} was confirmed, and the status has {[status[tier] for tier in shape]}")


def rescale(r: Rig, rand: random.Random) -> None:
    """While a worker node is away, the command rightly says that the other cannot run so many."""
    done = r.cli("scale", rand.randint(1, 4))
    assert done.returncode == 0 or "the pool grows as you start more" in done.stderr, done.stderr


def load_list(r: Rig, rand: random.Random) -> None:
    """Three of its entries are reached: before it is loaded, while it is in force, and after it. The reference lists only the second."""
    before, during, after = (host(180, next(r.wires.hosts)) for _ in range(3))

    def reach(server: str) -> None:
        r.wires.put("east", [tcp(host(30, next(r.wires.hosts)), server, 40000, 80, 2, 1)])
        r.wires.wait(0)

    def load(*entries: str) -> None:
        filler = (f"n{rand.getrandbits(40)}.example" for _ in range(rand.choice([10, 200_000])))
        Path("feed.txt").write_text("\n".join([*entries, *filler]))
        r.must("lists", "load", "threats", "feed.txt")

    reach(before)
    load(before, during, after)
    reach(during)
    r.threats.append(during)
    load()
    reach(after)


def back_up(r: Rig, rand: random.Random) -> None:
    backup, restored, read_before = f"old-backup-{rand.getrandbits(32)}", f"data-{rand.getrandbits(32)}", len(r.seen)

    def on_restored(*args: str) -> str:
        return sp.check_output([r.seine, *args, "--dir", restored], text=True)

    r.must("backup", "--to", backup)
    on_restored("restore", "--from", backup, "--workers", "1", "--memory", "1GiB")
    alerts = [json.loads(line) for line in on_restored("alerts").splitlines()]
    on_restored("down")
    while len(r.seen) < len(alerts):
        sleep(0.3)
    if len(alerts) < read_before or alerts != [alert for _, alert in r.seen[: len(alerts)]]:
        r.notes.append(f"backup: its {len(alerts)} alerts are not the log's first {read_before} or more")


@case(PLAIN, "0.6.0")
def operations(r: Rig) -> None:
    """From a release, the first of them is the upgrade."""
    r.up(ONE_WAY, rate=2000, real=False)
    if r.setup.release:
        sleep(r.wires.random.uniform(5, 35))
        r.upgrade("east", "out", "ret", rest=0)
    under_faults(r, 70, reshape, reshape, rescale, back_up, *[load_list] * (not r.setup.release))


@case()
def wait_and_repair(r: Rig) -> None:
    """While one tap is paused, the other's scanners must be named on time, if only provisionally."""
    r.up(rate=2000, real=False)
    told = r.follow_provisional()
    with r.fault("a tap is paused", outage=True, shows=True, rest=0):
        r.signal("STOP", "west")
        sleep(13)
        under_faults(r, 25, reshape, rescale)
        r.signal("CONT", "west")
    wait = r.faults[-1]
    fail_a_node(r, r.wires.random, "the repair")
    scanners = {client: at for client, (tap, _, at) in list(r.wires.scanners.items()) if tap == "east"}
    sleep(16)
    named = {a["src_ip"]: at for at, a in reversed(told) if meta(a, "rule") == "address_scan"}
    for client, scanned in scanners.items():
        at = named.get(client, time.time())
        outages = [f["end"] for f in r.faults if f["outage"] and f is not wait and f["start"] < at]
        if (delay := at - max([scanned, *outages])) > 15:
            r.notes.append(f"provisional: {client} took {delay:.1f} s, {scanned - wait['start']:.0f} s into the wait")
    provisional, withdrawn = (
        {key(a) for _, a in told if mark in a["alert"]["metadata"]} for mark in ("provisional", "withdrawn")
    )
    if unsettled := provisional - withdrawn - {key(a) for _, a in r.seen}:
        r.notes.append(f"provisional: neither confirmed nor withdrawn: {sorted(unsettled)}")
    if withdrawn:
        print("withdrawn:", withdrawn)


@case()
def forged_flood(r: Rig) -> None:
    """More forged SYNs than the nodes have memory for. Only they may be refused, and no node may pass its limit."""
    r.memory_mib = dict(keeper=256, worker=256)
    r.up(real=False)

    def flood(end: float) -> None:
        rand = random.Random(r.seed)
        while (began := time.time()) < end:
            sources = (
                f"127.{rand.randrange(192, 256)}.{rand.randrange(256)}.{rand.randrange(256)}" for _ in range(2500)
            )
            r.wires.put("west", [tcp(s, "127.8.0.1", rand.randrange(1024, 65536), 443, 2, 1) for s in sources])
            r.forged["west"] = r.forged.get("west", 0) + 2500
            r.wires.wait(0)
            sleep(max(0, began + 0.05 - time.time()))

    with ThreadPoolExecutor() as pool:
        flooding = pool.submit(flood, time.time() + 70)
        sleep(10)
        under_faults(r, 55, rescale)
        flooding.result()
    r.must_have_lost("west", "refused")
    for node in (*r.keepers, "w1", "w2"):
        peak = int(Path(f"/proc/{r.procs[node].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
        if peak > 256:
            r.notes.append(f"memory: {node} reached {peak} MiB")
