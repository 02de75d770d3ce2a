"""Sets the day's cluster up, and starts each machine's part of it."""

import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from plan import NETWORKS, SLOW, SLOW_SECONDS, Day, sleep_until
from record import Operator, gauge

VERBS = {"keeper": "node", "worker": "node", "ingress": "ingest", "archiver": "archive"}
# A slow machine runs for one of these in three.
SLOW_TURN = 0.01


def prepare(operator: Operator, day: Day, keepers: list[str]) -> None:
    """Each of `keepers` is NAME=HOST:PORT."""
    flags = [*(f"--keeper={it}" for it in keepers), "--workers", day.scaled(60), "--network", NETWORKS]
    operator.run("init", *flags)
    operator.run("grant", "archiver", "a1", "--out", operator.access / "access" / "archiver")


def write_feed(day: Day, record: Path) -> Path:
    path = record / "feed.txt"
    path.write_text("\n".join(day.feed))
    return path


def found(operator: Operator, day: Day, record: Path) -> None:
    operator.run("keepers", "found")
    operator.run("lists", "load", "threats", write_feed(day, record))


def tap_flags(day: Day, record: Path, name: str, taps: list[int]) -> list[object]:
    return [*(f"--interface=gen:{day.spec},tap={tap}" for tap in taps), "--receipt", record / f"receipt-{name}.json"]


def start(
    operator: Operator, record: Path, tier: str, name: str, *flags: object, group: int | None = None
) -> subprocess.Popen[bytes]:
    """Starts one process, and gauges it while this one lives."""
    access = Operator(operator.program, operator.access / "access" / (name if tier == "keeper" else tier))
    data = Path(str(flags[flags.index("--data") + 1])) if tier == "keeper" else None
    with (record / f"{name}.log").open("a") as log:
        process = subprocess.Popen(access.command(VERBS[tier], *flags), stdout=log, stderr=log, group=group)
    threading.Thread(target=gauge, args=(process.pid, data, tier, name, record), daemon=True).start()
    return process


def slow_down(day: Day, record: Path, pids: dict[str, int]) -> None:
    """Holds a process of each of these tiers to a third of its speed, in that step of the day."""
    sleep_until(day.at(SLOW))
    while time.time() < day.at(SLOW) + SLOW_SECONDS:
        for sent, turns in [(signal.SIGSTOP, 2), (signal.SIGCONT, 1)]:
            for pid in pids.values():
                os.kill(pid, sent)
            time.sleep(turns * SLOW_TURN)
    for tier in pids:
        (record / f"slowed-{tier}").touch()


def run_part(process: subprocess.Popen[bytes], day: Day, record: Path, slow_tier: str | None) -> None:
    signal.signal(signal.SIGTERM, lambda *_: process.terminate())
    if slow_tier:
        threading.Thread(target=slow_down, args=(day, record, {slow_tier: process.pid}), daemon=True).start()
    process.wait()
