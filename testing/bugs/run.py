#!/usr/bin/env python3
"""Runs the scripts that show bugs, as root. It fails if a case of fixed.txt does not hold.

A case of open.txt is expected to fail, and is only pointed out if it does anything else. README.md has the details."""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUILT = HERE.parents[1] / "target/bugs"
PROGRAMS = {"SEINE": f"{BUILT}/seine", **{f"SEINE_0_{minor}": f"{BUILT}/seine-0.{minor}.0" for minor in (1, 3, 4)}}
EXPECTED = {"fixed": "holds", "open": "broken"}
# A script exits with 77 if it ran well, but the machine's speed kept it from the state that it judges.
VERDICTS = {0: "holds", 1: "broken", 77: "missed"}
# Nothing that a script starts outlives it.
CONFINED = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "timeout", "-k", "30", "600"]
# The cases after this line of a list run one at a time, when the others are done.
ALONE = "# Alone\n"


@dataclass
class Case:
    words: list[str]
    expected: str
    is_alone: bool


def listed(name: str) -> list[Case]:
    together, _, alone = (HERE / f"{name}.txt").read_text().partition(ALONE)
    return [
        Case(line.split(), EXPECTED[name], is_alone)
        for part, is_alone in ((together, False), (alone, True))
        for line in part.splitlines()
        if line and not line.startswith("#")
    ]


def play(case: Case) -> str:
    script, *words = case.words
    env = {**PROGRAMS, **os.environ, "PYTHONDONTWRITEBYTECODE": "1"}
    env["OLD"] = env["SEINE_0_1" if "0.1.0" in script else "SEINE_0_3"]
    start = time.time()
    done = subprocess.run(
        [*CONFINED, str(HERE / script), *words],
        env=env,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    verdict = "unjudged" if "Traceback (most recent" in done.stdout else VERDICTS.get(done.returncode, "unjudged")
    line = f"{verdict:8} {time.time() - start:4.0f} s  {' '.join(case.words)}"
    print(line if verdict == case.expected else f"{line}: UNEXPECTED\n{done.stdout[-3000:]}", flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-j", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="how many run at once")
    parser.add_argument("--only", choices=EXPECTED, help="run one of the two lists")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that every script must hold")
    parser.add_argument("words", nargs="*", help="run the cases whose lines hold one of these")
    asked = parser.parse_args()
    cases = [case for name in EXPECTED if asked.only in (None, name) for case in listed(name)]
    cases = [case for case in cases if not asked.words or any(word in " ".join(case.words) for word in asked.words)]
    if asked.control:
        cases = [Case([*case.words, "control"], "holds", case.is_alone) for case in cases if len(case.words) == 1]
    results: list[tuple[str, str]] = []
    for is_alone, at_once in ((False, asked.j), (True, 1)):
        part = [case for case in cases if case.is_alone == is_alone]
        results += zip([case.expected for case in part], ThreadPoolExecutor(at_once).map(play, part), strict=True)
    held, still_broken = results.count(("holds", "holds")), results.count(("broken", "broken"))
    missed = results.count(("holds", "missed"))
    failed = sum(expected == "holds" for expected, _ in results) - held - missed
    surprises = len(results) - held - missed - failed - still_broken
    print(f"{still_broken} fail as expected, and {surprises} that were expected to fail did not")
    print(f"{held} passed, {failed} failed, {missed} missed their set-up")
    return int(failed > 0 or not cases)


if __name__ == "__main__":
    sys.exit(main())
