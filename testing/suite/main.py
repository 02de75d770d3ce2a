"""Builds and runs the tests: by default those that need nothing special, as `cargo test --workspace` does."""

import argparse
import os
import random
import signal
import time
from dataclasses import replace

from . import catalog, confine, needs, schedule
from .job import ROOT, Company, Job, Outcome

QUICK_CPU_SECONDS = 5
SHOWN_CHARACTERS = 6000
RECORD = ROOT / "target/suite"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", help="run the tests whose names hold one of these")
    which = parser.add_mutually_exclusive_group()
    which.add_argument("--quick", action="store_true", help="only short tests that start no cluster")
    which.add_argument("--all", action="store_true", help="every test; needs root and testing/bugs/build")
    which.add_argument("--scripts", action="store_true", help="only the scripts of testing/bugs")
    which.add_argument("--controls", action="store_true", help="those scripts without their triggers")
    parser.add_argument("--chore", action="append", default=[], help="a program to run while the tests are built")
    parser.add_argument("--times", type=int, default=1, help="run each test so often; every run must pass")
    parser.add_argument("--cores", type=float, default=len(os.sched_getaffinity(0)), help="how many to fill")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32), help="for tests that draw a fresh one")
    return parser.parse_intermixed_args()


def chosen(asked: argparse.Namespace) -> list[Job]:
    if asked.controls:
        plain = (job for job in catalog.scripts() if len(job.command) == 1)
        jobs = [replace(job, command=[*job.command, "control"], is_known_issue=False) for job in plain]
    elif asked.scripts:
        jobs = list(catalog.scripts())
    elif asked.all:
        jobs = [*catalog.rust_tests(with_ignored=True), *catalog.scripts(), *catalog.others(asked.seed)]
    else:
        jobs = list(catalog.rust_tests(with_ignored=False))
    needs.assign(jobs)
    if asked.quick:
        jobs = [job for job in jobs if job.company == Company.ANY and job.seconds * job.cores <= QUICK_CPU_SECONDS]
    jobs = [job for job in jobs if not asked.words or any(word in job.name for word in asked.words)] * int(asked.times)
    if not jobs:
        print("No test has such a name.")
        raise SystemExit(2)
    print(f"{len(jobs)} tests on {asked.cores:g} cores, with seed {asked.seed}", flush=True)
    return jobs


def summarize(outcomes: list[Outcome]) -> None:
    """Failures come last, since a log is often cut to its end."""
    failed = [it for it in outcomes if it.fails_the_run]
    known = sum(it.job.is_known_issue for it in outcomes)
    for outcome in failed:
        print(f"\n---- {outcome.job.name}: exit {outcome.code}\n{outcome.output[-SHOWN_CHARACTERS:]}")
    for outcome in outcomes:
        if outcome.verdict.isupper() and not outcome.fails_the_run:
            print(outcome.verdict, outcome.job.name)
    for outcome in failed:
        print(outcome.verdict, outcome.job.name, "|", outcome.last_words)
    print(f"{known} cases of known issues ran, and are not counted.")
    print(f"{len(outcomes) - known - len(failed)} passed, {len(failed)} failed")


def main() -> int:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    asked = arguments()
    chores = [Job(program, [program], company=Company.ANY, is_chore=True) for program in asked.chore]
    os.environ["PROPTEST_RNG_SEED"] = str(asked.seed)
    RECORD.mkdir(parents=True, exist_ok=True)
    began, outcomes = time.monotonic(), []
    with open(RECORD / "unexpected.log", "w") as unexpected:
        for outcome in schedule.outcomes(chores, lambda: chosen(asked), asked.cores, confine.run):
            outcomes.append(outcome)
            line = f"{outcome.verdict:8} {outcome.seconds:4.0f} s  {outcome.job.name}"
            print(f"[{time.monotonic() - began:4.0f}] {line}", flush=True)
            if outcome.verdict.isupper():
                print(f"---- {line}\n{outcome.output}", file=unexpected, flush=True)
    needs.record(outcomes, RECORD / "durations.tsv")
    summarize(outcomes)
    return int(any(outcome.fails_the_run for outcome in outcomes))
