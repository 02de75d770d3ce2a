#!/usr/bin/env python3
"""A carrier's worst day: see README.md."""

import argparse
import os
import sys
import time
from pathlib import Path

from breakdown import breakdown
from judge import TIERS, judge
from plan import Day
from record import Operator, gauge, watch
from rehearse import rehearse

# A rehearsal's cluster has this long to form.
FORMING_SECONDS = 20


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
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
    watching = verbs.add_parser("watch", help="record the alerts and the status, and grow the cluster")
    watching.add_argument("dir", type=Path, help="the operator's folder")
    gauging = verbs.add_parser("gauge", help="record what one process uses")
    gauging.add_argument("tier", choices=TIERS)
    gauging.add_argument("name")
    gauging.add_argument("pid", type=int)
    gauging.add_argument("data", type=Path, nargs="?", help="a keeper's data folder")
    verbs.add_parser("judge", help="judge a record")
    verbs.add_parser("breakdown", help="say where a record's time went")
    args = parser.parse_args()
    if args.start is None and args.verb in ["spec", "watch", "judge", "breakdown"]:
        parser.error(f"{args.verb} needs --start")
    return args


def main() -> None:
    args = arguments()
    start = args.start or int(time.time()) + FORMING_SECONDS
    day = Day(start, args.seconds, args.size, args.taps, args.seed, args.scan, args.flood)
    if args.verb == "spec":
        return print(day.spec)
    args.record.mkdir(parents=True, exist_ok=True)
    if args.verb == "watch":
        return watch(Operator(args.program, args.dir), day, args.record)
    if args.verb == "gauge":
        return gauge(args.pid, args.data, args.tier, args.name, args.record)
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
