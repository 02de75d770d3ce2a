#!/usr/bin/python3
"""Puts taps on this machine for a fresh cluster that runs on others, and judges their record. It needs root."""

import argparse
import json
import os
import sys
import time
from pathlib import Path

import judge
from registry import PLAIN
from rig import ONE_WAY, Rig, Setup


def watch(args: argparse.Namespace) -> None:
    setup = Setup(os.path.abspath(args.binary), args.release and os.path.abspath(args.release), PLAIN, args.seed, 0)
    args.record.mkdir()
    (args.record / "c").symlink_to(args.cluster.resolve())
    os.chdir(args.record)
    rig = Rig(setup)
    rig.reference = setup.release or setup.binary
    rig.install(rig.reference)
    rig.watch(ONE_WAY, real=not setup.release, rate=args.rate)
    end = time.time() + args.seconds
    while time.time() < end:
        if setup.release and Path("upgrade").exists():
            Path("upgrade").unlink()
            rig.install(rig.binary)
            rig.signal("HUP", *rig.wires.taps)
        time.sleep(0.1)
    Path("record.json").write_text(json.dumps(rig.finish()))
    rig.signal("TERM", *rig.procs)
    rig.reader.kill()
    os._exit(0)


def verdict(args: argparse.Namespace) -> None:
    record = json.loads((args.record / "record.json").read_text())
    for fault in map(json.loads, args.faults.read_text().splitlines()):
        span = {"start": fault["from"], "end": fault["until"]}
        record["faults"].append({"outage": False, "loses": [], "shows": False, **fault, **span})
    # Ingress corrects the stamps of a machine whose clock is off, and tcpdump does not.
    record["shifted"] |= any(source["clock_offset_ns"] for source in record["status"].get("sources", []))
    bad, summary = judge.judge(record)
    print("BROKEN" if bad else "held", summary, *bad, sep="\n")
    sys.exit(bool(bad))


parser = argparse.ArgumentParser(description=__doc__)
commands = parser.add_subparsers(required=True)
command = commands.add_parser("watch", help="send traffic, and record what comes back")
command.add_argument("record", type=Path, help="a new folder")
command.add_argument("binary")
command.add_argument("cluster", type=Path, help="the operator's folder, with access/ingress")
command.add_argument("--seconds", type=int, default=600)
command.add_argument("--rate", type=int, default=400, help="numbered frames a second on each path")
command.add_argument("--seed", type=int, default=time.time_ns() % 10**6)
command.add_argument("--release", default="", help="a binary to run until the file RECORD/upgrade appears")
command.set_defaults(run=watch)
command = commands.add_parser("judge", help="hold a record against the promises")
command.add_argument("record", type=Path)
command.add_argument("faults", type=Path)
command.set_defaults(run=verdict)
arguments = parser.parse_args()
arguments.run(arguments)
