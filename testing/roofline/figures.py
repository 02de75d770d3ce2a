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

FILE_MIXES = {
    "Default": ("rate=2M", 12),
    "Carrier": ("rate=1M,carrier", 20),
    "Scans": ("rate=300k,carrier,alerts=3000", 20),
}
# One thread of Suricata drops frames beyond this rate.
LIVE_RATE = 400_000
LIVE_MIXES = {"Default": f"rate={LIVE_RATE}", "Carrier": f"rate={LIVE_RATE},carrier", "Scans": FILE_MIXES["Scans"][0]}
REAL = "Real flows"
FAULTS = {
    "rescale": "The pool doubles, and halves again.",
    "kill-worker": "A worker node is killed.",
    "pause-worker": "A worker node freezes.",
    "kill-leader": "The leading keeper is killed.",
    "pause-keeper": "A keeper freezes.",
}
CLUSTER = r"^cluster .* ([\d.]+) ns each"
REFERENCE = r"^reference .* ([\d.]+) ns each"
PARTS_OF_A_FILE_RUN = {
    "Ingress": r"^  ingress +([\d.]+)",
    "Keepers": r"^  keepers +([\d.]+)",
    "Workers": r"^  workers +([\d.]+)",
    "`seine detect`, in one process": REFERENCE,
    "Mpps of the cluster": r"^packets .* ([\d.]+) Mpps",
    "Bytes for each open flow": r"(\d+) bytes each on workers",
    "Journal bytes a packet": r"^journal +([\d.]+)",
}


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

    def files(self) -> None:
        for _ in range(self.options.rounds):
            for mix, (spec, seconds) in FILE_MIXES.items():
                with tempfile.TemporaryDirectory(dir=self.options.traces) as trace:
                    self.generate(f"{spec},taps=4,cut", seconds, "--out", trace)
                    flags = ["--pace=max", self.scratch, *(f"--read={trace}/tap{tap}.pcap" for tap in range(4))]
                    runs = {name: self.run(it, "bench", *flags) for name, it in self.programs.items()}
                self.compare("Files", mix, {name: find(CLUSTER, output) for name, output in runs.items()})
                for part, pattern in PARTS_OF_A_FILE_RUN.items():
                    self.compare(f"Files: {mix}", part, {name: find(pattern, it) for name, it in runs.items()})

    def whole(self) -> None:
        for _ in range(self.options.rounds):
            with tempfile.TemporaryDirectory(dir=self.options.traces) as trace:
                self.generate("rate=400k,carrier", 10, "--merged", f"{trace}/merged.pcap")
                for mix, file in {"Carrier": f"{trace}/merged.pcap", REAL: self.options.real}.items():
                    if file:
                        output = self.run(self.seine, "bench", "--pace=max", f"--read={file}", self.scratch, *self.peer)
                        costs = {"Suricata": find(r"^suricata .* ([\d.]+) ns each", output)}
                        self.compare("Whole frames", mix, costs | {self.newest: find(CLUSTER, output)})
                        self.tables.note("Whole frames", mix, "`seine detect`", find(REFERENCE, output))

    def live_source(self, mix: str) -> list[str]:
        if mix == REAL:
            return [f"--read={self.options.real}", f"--rate={LIVE_RATE}"]
        return [f"--read=gen:seed={random.getrandbits(20)},{LIVE_MIXES[mix]},ipv6=0,uneven=0"]

    def watch(self, table: str, mixes: list[str], age: int, timed: int) -> None:
        """The mixes run at once, each on cores of its own, and the last two programs and Suricata watch each."""
        programs, cores = dict(list(self.programs.items())[-2:]), sorted(os.sched_getaffinity(0))
        age, share = self.seconds(age), max(1, len(cores) // len(mixes))
        flags = [f"--age={age}", f"--seconds={age + self.seconds(timed)}", "--rounds=1", "--side-by-side", *self.peer]
        flags += [self.scratch, *(f"--program={path}" for path in programs.values())]

        def one(nth: int) -> str:
            source = self.live_source(mixes[nth])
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
        for _ in range(self.options.rounds):
            self.watch("Live", [*LIVE_MIXES, *[REAL] * bool(self.options.real)], age=15, timed=30)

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
    parser.add_argument("--real", metavar="FILE", help="a capture of real flows")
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
