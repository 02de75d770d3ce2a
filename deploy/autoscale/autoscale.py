#!/usr/bin/env python3
"""Starts and stops worker machines, so that a pool with a range has the workers that it wants."""

import argparse
import json
import math
import shlex
import subprocess
import sys
import time
from typing import Any

# One may fail at any time.
LEAST_MACHINES = 2


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="seine")
    parser.add_argument("--dir", required=True, help="a folder whose credential may read the status")
    parser.add_argument("--start", required=True, type=shlex.split, help="starts the machine whose name is added")
    parser.add_argument("--stop", required=True, type=shlex.split, help="stops the machine whose name is added")
    parser.add_argument("--boot-seconds", type=float, default=120, help="how long a machine may take to join")
    parser.add_argument("machines", nargs="+", help="the names under which their worker nodes join")
    return parser.parse_args()


class Autoscaler:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.started_at: dict[str, float] = {}

    def order(self, command: list[str], machine: str) -> None:
        print(shlex.join([*command, machine]), flush=True)
        if subprocess.run([*command, machine]).returncode:
            print(f"that failed for {machine}", file=sys.stderr)

    def follow(self, status: dict[str, Any]) -> None:
        nodes, now = status["worker_nodes"], time.monotonic()
        serving = [node for node in nodes if not node["draining"]]
        for node in nodes:
            self.started_at.pop(node["name"], None)
        booting = [name for name, at in self.started_at.items() if now - at < self.args.boot_seconds]

        lacking = status["workers_wanted"] - sum(node["capacity"] for node in serving)
        each = max((node["capacity"] for node in serving), default=math.inf)
        needed = max(math.ceil(lacking / each), LEAST_MACHINES - len(serving))
        off = [name for name in self.args.machines if name not in [*booting, *(node["name"] for node in nodes)]]
        # One that failed to join is tried last.
        off.sort(key=lambda name: self.started_at.get(name, 0))
        for name in off[: max(0, needed - len(booting))]:
            self.order(self.args.start, name)
            self.started_at[name] = now

        if status["settled"] and len(serving) > LEAST_MACHINES:
            idle = [node["name"] for node in serving if not node["workers"] and not node["shards"]]
            for name in [name for name in idle if name in self.args.machines][:1]:
                self.order(self.args.stop, name)


def main() -> None:
    args = arguments()
    autoscaler = Autoscaler(args)
    while True:
        answer = subprocess.run([args.program, "status", "--json", "--dir", args.dir], stdout=subprocess.PIPE)
        # While the cluster does not answer, no machine is touched.
        if "worker_nodes" in (status := json.loads(answer.stdout or "{}")):
            autoscaler.follow(status)
        time.sleep(1)


if __name__ == "__main__":
    main()
