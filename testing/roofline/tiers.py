#!/usr/bin/env python3
"""Feeds captures to a throwaway cluster and to `seine detect`, prints the CPU of each tier, and compares their alerts.

It uses only the commands that users have, so it measures earlier releases in the same way.
"""

import argparse
import collections
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

# The generator's own addresses, and the clients of mix.py.
NETWORK = "ours=160.0.0.0/16,3fff:c::/32,100.64.0.0/10,2001:db8::/32,172.16.0.0/16,3fff:1::/32,10.0.0.0/8"
FEED_ENTRIES_OF_EACH_KIND = 50_000
ARCHIVED_WITHIN_S = 30
SETTINGS = ["networks", "feed", "history"]

Word = str | Path


def write_feed(path: Path) -> None:
    chance = random.Random(1)
    with path.open("w") as file:
        for _ in range(FEED_ENTRIES_OF_EACH_KIND):
            print(".".join(map(str, [245, *chance.randbytes(3)])), file=file)
            print(f"{chance.randbytes(6).hex()}.listed.example", file=file)


def timed(*words: Word) -> tuple[str, float]:
    """What it prints, and its seconds of CPU."""
    with tempfile.TemporaryFile("w+") as errors:
        process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=errors, text=True)
        assert process.stdout
        with process.stdout as out:
            printed = out.read()
        _, process.returncode, usage = os.wait4(process.pid, 0)
        if process.returncode:
            errors.seek(0)
            raise SystemExit(f"{' '.join(map(str, words))} failed:\n{errors.read()}")
    return printed, usage.ru_utime + usage.ru_stime


def run(*words: Word) -> str:
    return timed(*words)[0]


def seconds_by_tier(cluster: Path) -> dict[str, float]:
    seconds: dict[str, float] = collections.defaultdict(float)
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words, stat = (process / "cmdline").read_text(errors="replace"), (process / "stat").read_text()
        except OSError:
            continue
        for access, tier in {"keeper": "keepers", "worker": "workers", "archiver": "archiver"}.items():
            if f"{cluster}/access/{access}" in words:
                seconds[tier] += sum(map(int, stat.rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")
    return seconds


def comparable(alerts: str) -> list[str]:
    parsed = [json.loads(line) for line in alerts.splitlines()]
    for alert in parsed:
        for name in ("log_offset", "saved_at"):
            alert["alert"].get("metadata", {}).pop(name, None)
    return sorted(json.dumps(alert, sort_keys=True) for alert in parsed)


@dataclass
class Workload:
    captures: list[Word]
    settings: list[str] = field(default_factory=list)
    workers: int = 20
    more_flags: list[str] = field(default_factory=list)

    def sources(self) -> list[str]:
        return [f"--read={capture}" for capture in self.captures]

    def networks(self) -> list[str]:
        return [f"--network={NETWORK}"] * ("networks" in self.settings)

    def flags_of_up(self) -> list[str]:
        pool = [f"--workers={self.workers}", *["--worker-nodes=4"] * (self.workers >= 8)]
        return [*pool, *self.networks(), *["--history=7d"] * ("history" in self.settings), *self.more_flags]


class Turn:
    """One program's cluster, and what it took."""

    def __init__(self, program: Word, workload: Workload, folder: Path) -> None:
        self.program, self.workload, self.cluster = program, workload, folder / "cluster"
        self.feed, self.receipt = folder / "feed.txt", f"--receipt={folder / 'receipt.json'}"
        self.seconds: dict[str, float] = {}
        self.detect_seconds: float | None = None
        self.reference: list[str] | None = None

    def ask(self, *words: Word) -> str:
        return run(self.program, *words, f"--dir={self.cluster}")

    def start(self) -> None:
        self.ask("up", *self.workload.flags_of_up())
        if "feed" in self.workload.settings:
            write_feed(self.feed)
            self.ask("lists", "load", "threats", self.feed)

    def stop(self) -> None:
        subprocess.run([self.program, "down", f"--dir={self.cluster}"], capture_output=True)

    def ingest(self) -> None:
        self.before, began = seconds_by_tier(self.cluster), time.monotonic()
        flags = [f"--dir={self.cluster}", "--wait", self.receipt, *self.workload.sources()]
        _, self.seconds["ingress"] = timed(self.program, "ingest", *flags)
        took, after = time.monotonic() - began, seconds_by_tier(self.cluster)
        self.seconds |= {tier: after[tier] - self.before[tier] for tier in sorted(after)}
        status = json.loads(self.ask("status", "--json"))
        self.packets, self.refused = status["packets"]["accepted"], status["packets"]["refused"]
        self.mpps, self.journal_bytes = self.packets / took / 1e6, status["journal_bytes"] / self.packets
        self.bytes_a_flow = status["worker_state_bytes"] / max(status["flows"], 1)

    def finish(self) -> None:
        """The archiver writes late. What the other tiers spend idle meanwhile is not counted."""
        if "history" in self.workload.settings:
            deadline = time.monotonic() + ARCHIVED_WITHIN_S
            while json.loads(self.ask("status", "--json"))["history"]["unarchived_bytes"]:
                if time.monotonic() > deadline:
                    raise SystemExit(f"{self.program} has not archived its records")
                time.sleep(0.5)
            self.seconds["archiver"] = seconds_by_tier(self.cluster)["archiver"] - self.before["archiver"]
        self.alerts = comparable(self.ask("alerts"))
        self.stop()

    def detect(self) -> None:
        lists = [f"--list=threats={self.feed}"] * ("feed" in self.workload.settings)
        flags = [self.receipt, *self.workload.networks(), *lists, *self.workload.sources()]
        raised, self.detect_seconds = timed(self.program, "detect", *flags)
        self.reference = comparable(raised)

    def is_sound(self) -> bool:
        return self.reference in (None, self.alerts) and not self.refused

    def costs(self) -> dict[str, float]:
        """In ns a packet."""
        seconds = {"cluster": sum(self.seconds.values()), **self.seconds}
        seconds |= {} if self.detect_seconds is None else {"detect": self.detect_seconds}
        return {name: each / self.packets * 1e9 for name, each in seconds.items()}

    def __str__(self) -> str:
        costs = " ".join(f"{name} {cost:.0f}" for name, cost in self.costs().items())
        journal = f"journal {self.journal_bytes:.1f} bytes"
        verdict = "unchecked" if self.reference is None else "equal" if self.reference == self.alerts else "DIFFERENT"
        alerts = f"{len(self.alerts)} alerts {verdict}"
        return f"{costs} ns a packet; {journal}; {self.mpps:.2f} Mpps; {self.refused} refused; {alerts}"


def take_turns(programs: list[Word], workload: Workload, scratch: Word, is_checked: bool = True) -> list[Turn]:
    """The clusters are fed one after another. Then the references run at once, each on one core."""
    with ExitStack() as stack:
        turns, finishes = [], []
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="seine-", dir=scratch))).resolve()
        pool = stack.enter_context(ThreadPoolExecutor(2 * len(programs)))
        for nth, program in enumerate(programs):
            (folder / str(nth)).mkdir()
            turns.append(turn := Turn(program, workload, folder / str(nth)))
            stack.callback(turn.stop)
            turn.start()
            turn.ingest()
            finishes.append(pool.submit(turn.finish))
        checks = [pool.submit(turn.detect) for turn in turns if is_checked]
        for job in finishes + checks:
            job.result()
        return turns


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", action="append", required=True, metavar="FILE", help="a `seine`, or several")
    parser.add_argument("captures", nargs="+")
    parser.add_argument("--on", nargs="+", choices=SETTINGS, default=[], help="these settings")
    parser.add_argument("--all-on", dest="on", action="store_const", const=SETTINGS)
    parser.add_argument("--workers", type=int, default=20)
    parser.add_argument("--up", action="append", default=[], metavar="FLAG", help="one more for `seine up`")
    parser.add_argument("--no-detect", action="store_true", help="leave the reference out, and the alerts unchecked")
    parser.add_argument("--scratch", default=".", metavar="FOLDER", help="for the clusters; it should be a real disk")
    asked = parser.parse_args()
    workload = Workload(asked.captures, asked.on, asked.workers, asked.up)
    turns = take_turns(asked.program, workload, asked.scratch, not asked.no_detect)
    for turn in turns:
        print(f"{turn.program}: {turn}")
    return int(not all(turn.is_sound() for turn in turns))


if __name__ == "__main__":
    sys.exit(main())
