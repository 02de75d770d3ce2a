#!/usr/bin/env python3
"""A carrier's worst day: see README.md."""

import argparse
import os
import sys
import time
from pathlib import Path

from breakdown import breakdown
from flows import count_records
from judge import TIERS, judge
from machines import found, prepare, run_part, start, tap_flags
from plan import Day
from record import Operator, watch
from rehearse import rehearse

# A rehearsal's cluster has this long to form.
FORMING_SECONDS = 20


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--program", default="seine")
    parser.add_argument("--start", type=int, help="when the first frame is due, in Unix seconds")
    parser.add_argument("--seconds", type=int, default=1200)
    parser.add_argument("--size", type=float, default=1, help="the share of the full rates, flows and workers")
    parser.add_argument("--scan", type=int, help="the scanner's destinations a second, whatever the size")
    parser.add_argument("--flood", type=int, help="the flood's SYNs a second, whatever the size")
    parser.add_argument("--taps", type=int, default=64)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--record", type=Path, default=Path("record"), help="the folder of what is measured")
    parser.add_argument("--reference", action="store_true", help="also compare the alerts with `seine detect`")
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("rehearse", help="run and judge all of it on this machine")
    verbs.add_parser("spec", help="print the trace's spec")

    def on_cluster(verb: str, help: str) -> argparse.ArgumentParser:
        added = verbs.add_parser(verb, help=help, allow_abbrev=False)
        added.add_argument("dir", type=Path, help="the operator's folder")
        return added

    on_cluster("prepare", "make the operator's folder").add_argument("keepers", nargs="+", metavar="NAME=HOST:PORT")
    part = on_cluster("part", "run one process of the cluster, and record what it uses")
    part.add_argument("tier", choices=TIERS)
    part.add_argument("name")
    part.add_argument("--tap", type=int, action="append", default=[], help="one of an ingress's taps")
    part.add_argument("--slow", action="store_true", help="be one of the slow machines")
    on_cluster("found", "found the cluster, and load the feed")
    on_cluster("watch", "record the alerts and the status, and grow the cluster")
    on_cluster("count", "count the history's records").add_argument("archive", type=Path, help="the archive's folder")
    verbs.add_parser("judge", help="judge a record")
    verbs.add_parser("breakdown", help="say where a record's time went")
    args, rest = parser.parse_known_args()
    args.seine_flags = rest
    if args.seine_flags and args.verb != "part":
        parser.error(f"unknown arguments: {' '.join(args.seine_flags)}")
    if args.start is None and args.verb not in ["rehearse", "prepare", "found"]:
        parser.error(f"{args.verb} needs --start")
    return args


def act(args: argparse.Namespace, day: Day, operator: Operator) -> None:
    match args.verb:
        case "prepare":
            prepare(operator, day, args.keepers)
        case "part":
            taps = tap_flags(day, args.record, args.name, args.tap) if args.tap else []
            process = start(operator, args.record, args.tier, args.name, *taps, *args.seine_flags)
            run_part(process, day, args.record, args.tier if args.slow else None)
        case "found":
            found(operator, day, args.record)
        case "watch":
            watch(operator, day, args.record)
        case "count":
            count_records(operator, day, args.archive, args.record)


def main() -> None:
    args = arguments()
    first_frame = args.start or int(time.time()) + FORMING_SECONDS
    day = Day(first_frame, args.seconds, args.size, args.taps, args.seed, args.scan, args.flood)
    if args.verb == "spec":
        return print(day.spec)
    args.record.mkdir(parents=True, exist_ok=True)
    if "dir" in args:
        return act(args, day, Operator(args.program, args.dir))
    if args.verb == "breakdown":
        return breakdown(day, args.record)
    if args.verb == "rehearse":
        if "SEINE_DAY_IS_APART" not in os.environ:
            apart = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-u"]
            os.execvpe("unshare", apart + sys.argv, {**os.environ, "SEINE_DAY_IS_APART": "1"})
        print(day.spec)
        rehearse(args.program, day, args.record)
    sys.exit(not judge(args.program, day, args.record, args.reference))


if __name__ == "__main__":
    main()
