"""Gives each job its needs: those that needs.toml declares, and those that durations.tsv has measured."""

import math
import tomllib
from fnmatch import fnmatchcase
from pathlib import Path

from .job import Company, Job, Outcome

HERE = Path(__file__).parent
DURATIONS = HERE / "durations.tsv"
# Real processes work in bursts, so they get this many times their mean load, and at least so many cores.
HEADROOM = dict.fromkeys(Company, 3) | {Company.ANY: 1, Company.CROWD: 2, Company.KNOWN: 2}
LEAST_CORES = dict.fromkeys(Company, 1.0) | {
    Company.CROWD: 0.6,
    Company.FEW: 2.5,
    Company.STILL_LINKS: 2.5,
    Company.ALONE: math.inf,
}
UNMEASURED_LOAD = 0.5
WORTH_RECORDING_SECONDS = 2


def assign(jobs: list[Job]) -> None:
    declared = tomllib.loads((HERE / "needs.toml").read_text())["need"]
    rows = (line.split("\t") for line in DURATIONS.read_text().splitlines()[1:])
    measured = {name: (float(seconds), float(cpu_seconds)) for name, seconds, cpu_seconds in rows}
    for job in jobs:
        for need in declared:
            if any(fnmatchcase(job.name, pattern) for pattern in need["tests"]):
                job.company = Company[need.get("company", job.company.name).upper()]
                job.lock = need.get("lock", job.lock)
                job.needs_real_disk = need.get("real_disk", job.needs_real_disk)
        if job.is_known_issue:
            job.company = Company.KNOWN
        job.seconds, cpu_seconds = measured.get(job.name, (job.seconds, job.seconds * UNMEASURED_LOAD))
        job.cores = max(LEAST_CORES[job.company], HEADROOM[job.company] * cpu_seconds / job.seconds)


def record(outcomes: list[Outcome], path: Path) -> None:
    slow = (it for it in outcomes if max(it.seconds, it.job.seconds) >= WORTH_RECORDING_SECONDS)
    rows = sorted(f"{it.job.name}\t{max(it.seconds, 1):.0f}\t{it.cpu_seconds:.0f}\n" for it in slow)
    path.write_text("".join(["test\tseconds\tcpu_seconds\n", *rows]))
