#!/usr/bin/env python3
"""Measures the figures of docs/performance.md, and prints its tables. README.md beside this has the stages."""

import argparse
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tiers

REAL = "Real flows"
ALL_ON = ", all on"
GENERATED = {
    "Today": ("rate=1M,today,sealed", 20),
    "Default": ("rate=2M", 12),
    "Carrier": ("rate=1M,carrier", 20),
    "Scans": ("rate=300k,carrier,alerts=3000", 20),
}
MIXES = [f"Today{ALL_ON}", REAL, f"{REAL}{ALL_ON}", *GENERATED]
# One thread of Suricata drops frames beyond this rate.
LIVE_RATE = 400_000
LIVE_MIXES = {"Default": f"rate={LIVE_RATE}", "Carrier": f"rate={LIVE_RATE},carrier", "Scans": GENERATED["Scans"][0]}
FAULTS = {
    "rescale": "The pool doubles, and halves again.",
    "kill-worker": "A worker node is killed.",
    "pause-worker": "A worker node freezes.",
    "kill-leader": "The leading keeper is killed.",
    "pause-keeper": "A keeper freezes.",
}
CLUSTER = r"^cluster .* ([\d.]+) ns each"
REFERENCE = r"^reference .* ([\d.]+) ns each"


def figure(value: float) -> str:
    return f"{value:,.{0 if abs(value) >= 100 or value == 0 else 1 if abs(value) >= 10 else 2}f}"


def median_and_range(runs: list[float]) -> str:
    low, middle, high = map(figure, (min(runs), statistics.median(runs), max(runs)))
    return middle if low == high else f"{middle} ({low}-{high})"


class Tables:
    def __init__(self) -> None:
        self.tables: dict[str, dict[str, dict[str, list[float]]]] = {}

    def note(self, table: str, row: str, column: str, value: float | None) -> None:
        if value is not None:
            self.tables.setdefault(table, {}).setdefault(row, {}).setdefault(column, []).append(value)

    def lines(self, each_run: bool) -> Iterator[str]:
        for title, rows in self.tables.items():
            columns = list(dict.fromkeys(column for row in rows.values() for column in row))
            yield f"\n| {' | '.join([title, *columns])} |\n|{'---|' * (len(columns) + 1)}"
            for name, row in rows.items():
                cells = (row.get(column, []) for column in columns)
                texts = (", ".join(map(figure, it)) if each_run or not it else median_and_range(it) for it in cells)
                yield f"| {' | '.join([name, *texts])} |"


def find(pattern: str, output: str) -> float | None:
    match = re.search(pattern, output, re.MULTILINE)
    return float(match[1]) if match else None


def has_settings(program: str) -> bool:
    return "--history" in tiers.run(program, "up", "--help")


def parts_of(turn: tiers.Turn) -> dict[str, float]:
    names = {"cluster": "The cluster", "detect": "`seine detect`, in one process"}
    return {names.get(name, name.capitalize()): cost for name, cost in turn.costs().items()} | {
        "Mpps of the cluster": turn.mpps,
        "Bytes for each open flow": turn.bytes_a_flow,
        "Journal bytes a packet": turn.journal_bytes,
    }


class Bench:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.tables = options, Tables()
        self.programs: dict[str, str] = {name: os.path.abspath(path) for name, path in options.program}
        self.newest, self.seine = list(self.programs.items())[-1]
        self.peer = ["--suricata", options.suricata] if options.suricata else []
        self.scratch = f"--scratch={options.scratch}"
        self.failures: list[str] = []

    def seconds(self, full: int) -> int:
        return max(3, full // 10) if self.options.trial else full

    def run(self, *command: object, cores: list[int] | None = None) -> str:
        """Keeps what it prints. A run that fails keeps its figures, and is listed."""
        pinned = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        words = [*pinned, *map(str, command)]
        done = subprocess.run(["timeout", "1200", *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        with open(self.options.out / "runs.txt", "a") as log:
            log.write(f"$ {' '.join(words)}\n{done.stdout}exit {done.returncode}, load {os.getloadavg()[0]:.0f}\n\n")
        if done.returncode:
            self.failures.append(f"`{' '.join(words)}`: {done.stdout.strip().rpartition(chr(10))[2]}")
        return done.stdout

    def generate(self, spec: str, seconds: int, *output: object) -> None:
        spec = f"seed={random.getrandbits(20)},{spec},seconds={self.seconds(seconds)}"
        with open(self.options.out / "runs.txt", "a") as log:
            subprocess.run([self.seine, "gen", spec, *map(str, output)], stdout=log, stderr=log, check=True)

    def compare(self, table: str, row: str, costs: dict[str, float | None]) -> None:
        """Each ratio is of one round."""
        for name, cost in costs.items():
            self.tables.note(table, row, name, cost)
        own = costs.get(self.newest)
        for name, cost in costs.items():
            if own and cost and name != self.newest:
                self.tables.note(table, row, f"Against {name}", own / cost)

    def real(self, nth_round: int) -> str:
        return str(self.options.real[nth_round % len(self.options.real)])

    def mixes(self, among: list[str]) -> list[str]:
        return [mix for mix in among if mix in self.options.mixes and (self.options.real or REAL not in mix)]

    def files(self) -> None:
        for nth_round in range(self.options.rounds):
            for mix in self.mixes(MIXES):
                with tempfile.TemporaryDirectory(dir=self.options.traces) as trace:
                    if generated := GENERATED.get(mix.removesuffix(ALL_ON)):
                        self.generate(f"{generated[0]},taps=4,cut", generated[1], "--out", trace)
                    self.feed(mix, [*sorted(Path(trace).glob("*.pcap"))] if generated else [self.real(nth_round)])

    def feed(self, mix: str, captures: list[tiers.Word]) -> None:
        workload = tiers.Workload(captures, tiers.SETTINGS if ALL_ON in mix else [])
        able = [name for name, it in self.programs.items() if not workload.settings or has_settings(it)]
        taken = tiers.take_turns([self.programs[name] for name in able], workload, self.options.scratch)
        turns = dict(zip(able, taken, strict=True))
        with open(self.options.out / "runs.txt", "a") as log:
            log.writelines(f"{mix}, {name}: {turn}\n" for name, turn in turns.items())
        self.failures += [f"{mix}, {name}: {turn}" for name, turn in turns.items() if not turn.is_sound()]
        parts = {name: parts_of(turn) for name, turn in turns.items()}
        self.compare("Files", mix, {name: turn.costs()["cluster"] for name, turn in turns.items()})
        for part in parts[self.newest]:
            self.compare(f"Files: {mix}", part, {name: it.get(part) for name, it in parts.items()})

    def whole(self) -> None:
        for nth_round in range(self.options.rounds):
            with tempfile.TemporaryDirectory(dir=self.options.traces) as trace:
                self.generate("rate=400k,carrier", 10, "--merged", f"{trace}/merged.pcap")
                for mix, file in {
                    "Carrier": f"{trace}/merged.pcap",
                    REAL: self.options.real and self.real(nth_round),
                }.items():
                    if file:
                        output = self.run(self.seine, "bench", "--pace=max", f"--read={file}", self.scratch, *self.peer)
                        costs = {"Suricata": find(r"^suricata .* ([\d.]+) ns each", output)}
                        self.compare("Whole frames", mix, costs | {self.newest: find(CLUSTER, output)})
                        self.tables.note("Whole frames", mix, "`seine detect`", find(REFERENCE, output))

    def live_source(self, mix: str, nth_round: int) -> list[str]:
        if mix == REAL:
            return [f"--read={self.real(nth_round)}", f"--rate={LIVE_RATE}"]
        return [f"--read=gen:seed={random.getrandbits(20)},{LIVE_MIXES[mix]},ipv6=0,uneven=0"]

    def watch(self, table: str, mixes: list[str], age: int, timed: int, nth_round: int = 0) -> None:
        """The mixes run at once, each on cores of its own, and the last two programs and Suricata watch each."""
        programs, cores = dict(list(self.programs.items())[-2:]), sorted(os.sched_getaffinity(0))
        age, share = self.seconds(age), max(1, len(cores) // len(mixes))
        flags = [f"--age={age}", f"--seconds={age + self.seconds(timed)}", "--rounds=1", "--side-by-side", *self.peer]
        flags += [self.scratch, *(f"--program={path}" for path in programs.values())]

        def one(nth: int) -> str:
            source = self.live_source(mixes[nth], nth_round)
            return self.run(self.seine, "bench", "live", *source, *flags, cores=cores[nth * share :][:share])

        with ThreadPoolExecutor(len(mixes)) as pool:
            outputs = list(pool.map(one, range(len(mixes))))
        for mix, output in zip(mixes, outputs, strict=True):
            labels = {"Suricata": "suricata", **programs}
            self.compare(
                table, mix, {name: find(rf"^{re.escape(it)}: own (\d+)", output) for name, it in labels.items()}
            )
            newest = output.partition(f"\n{self.seine}: ")[2]
            for column, value in {
                "Median alert, s": find(r"alerts: median ([\d.]+)", newest),
                "Slowest alert, s": find(r"slowest ([\d.]+)", newest),
                "Mpps sent": find(r"sent at ([\d.]+)", newest),
                "Frames lost": find(r"(\d+) lost", newest),
                "By Suricata": find(r"^suricata: .* (\d+) lost", output),
            }.items():
                self.tables.note(f"{table}: delays and losses", mix, column, value)

    def live(self) -> None:
        for nth_round in range(self.options.rounds):
            self.watch("Live", self.mixes([*LIVE_MIXES, REAL]), age=15, timed=30, nth_round=nth_round)

    def aged(self) -> None:
        self.watch("Aged", ["Carrier"] * self.options.rounds, age=self.options.age, timed=40)

    def limits(self) -> None:
        flags = [f"--program={self.seine}", f"--rate={LIVE_RATE}", "--rounds=1", self.scratch, *self.peer]
        flags += [f"--age={self.seconds(8)}", f"--seconds={self.seconds(10)}"]
        for _ in range(self.options.rounds):
            output = self.run(self.options.roofline, "carrier", *flags)
            for stage, *values in re.findall(r"^  (\w+) +(-?\d+) +([\d.]+) +(-?[\d.]+)$", output, re.MULTILINE):
                for column, value in zip(["Cost", "Limit", "Ratio"], values, strict=True):
                    self.tables.note("Limits", stage.capitalize(), column, float(value))
            labels = {"Suricata": "suricata", self.newest: self.seine}
            costs = {name: find(rf"^{re.escape(it)}: .* processes (\d+)", output) for name, it in labels.items()}
            self.compare("With capture", "Carrier", costs)

    def faults(self) -> None:
        load = "rate=20k" if self.options.trial else "rate=2M,flows=1500k,cut"
        flags = [f"--fault={','.join(FAULTS)}", f"--load={load}", "--every=12", "--hold=4"]
        with tempfile.TemporaryDirectory(dir=self.options.scratch) as folder:
            output = self.run(self.seine, "drill", f"{folder}/record", *flags, "--", "--workers=20", "--worker-nodes=4")
        for fault, text in (FAULTS | {"none": "None"}).items():
            self.tables.note("Fault", text, "Slowest alert, s", find(rf"^{fault} .* ([\d.]+) s$", output))

    def write(self) -> None:
        failures = ["\nThese runs failed, and any figures that they gave are included:"] * bool(self.failures)
        failures += [f"- {failure}" for failure in self.failures]
        for name, each_run in {"tables.md": False, "each-run.md": True}.items():
            (self.options.out / name).write_text("\n".join([*self.tables.lines(each_run), *failures, ""]))


def main() -> int:
    stages = ["files", "whole", "live", "limits", "faults", "aged"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a folder for the tables and each run's output")
    parser.add_argument(
        "--program", nargs=2, action="append", required=True, metavar=("NAME", "FILE"), help="each, oldest first"
    )
    parser.add_argument("--suricata", metavar="FOLDER", help="as for `seine bench`")
    parser.add_argument("--real", nargs="+", metavar="FILE", help="real flows from mix.py, best one for each round")
    parser.add_argument("--mixes", nargs="+", choices=MIXES, default=MIXES, help="for the stages `files` and `live`")
    parser.add_argument("--roofline", default="target/release/seine-roofline", metavar="FILE")
    parser.add_argument("--stages", nargs="+", choices=stages, default=stages)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--age", type=int, default=180, help="the seconds for which the stage `aged` ages")
    parser.add_argument("--trial", action="store_true", help="a tenth of each trace, to see that all runs")
    parser.add_argument("--traces", default="/dev/shm", metavar="FOLDER")
    parser.add_argument("--scratch", default=".", metavar="FOLDER", help="for the clusters; it should be a real disk")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    bench = Bench(options)
    for name in options.stages:
        print(f"Running {name}", file=sys.stderr)
        getattr(bench, name)()
        bench.write()
    print((options.out / "tables.md").read_text())
    return int(bool(bench.failures))


if __name__ == "__main__":
    sys.exit(main())
