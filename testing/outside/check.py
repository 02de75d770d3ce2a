#!/usr/bin/python3
"""Runs each case in namespaces of its own, and exits with 1 if a promise is broken. It needs root."""

import argparse
import json
import os
import shutil
import subprocess as sp
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cases  # noqa: F401 (registers them)
import judge
from registry import CASES, LEAVING, PLAIN, SOCKET
from rig import Rig, Setup

PROGRAMS = "curl dig dnsmasq ethtool gcc hydra ip mount nft nmap setpriv tcpdump timeout unshare".split()


def inside(label: str, setup: Setup) -> None:
    rig = Rig(setup)
    CASES[label](rig)
    Path("record.json").write_text(json.dumps(rig.finish()))
    os._exit(0)


def run(args: argparse.Namespace, series: Path, number: int, label: str) -> bool:
    name, _, variant = label.partition(":")
    release = dict(args.release).get(variant, "")
    if variant not in (PLAIN, SOCKET, LEAVING) and not release:
        print(f"skipped {label}: it needs --release {variant} BINARY", flush=True)
        return True
    folder = series / f"{number}-{label.replace(':', '-')}"
    folder.mkdir()
    seed = time.time_ns() % 10**6 if args.seed is None else args.seed
    setup = Setup(str(series / "seine"), release and os.path.abspath(release), variant, seed, args.age)
    # The process namespace ends every process of the case, and only those, when the case ends.
    with open(folder / "case.txt", "w") as log:
        sp.run(
            [
                "timeout",
                "-s",
                "KILL",
                str(args.age + 540 if name == "aged" else 200),
                *"unshare -nmpf --kill-child --mount-proc".split(),
                sys.executable,
                os.path.abspath(__file__),
                "--inside",
                label,
                json.dumps(setup),
            ],
            cwd=folder,
            stdout=log,
            stderr=sp.STDOUT,
        )
    if (folder / "record.json").exists():
        record = json.loads((folder / "record.json").read_text())
        bad, summary = judge.judge(record)
        if name == "calm":
            bad += [f"harness: the judge overlooks {k}" for k in judge.can_fail(record)]
    else:
        bad, summary = ["did not finish: " + (folder / "case.txt").read_text()[-500:]], ""
    print(
        f"{'BROKEN' if bad else 'held  '} {folder.name} seed {seed} {summary}"
        + "".join(f"\n       {b[:700]}" for b in bad),
        flush=True,
    )
    sp.run("rm -rf data-* old-* spool-* seine" + ("" if bad else " *.pcap"), shell=True, cwd=folder)
    return not bad


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("cases", nargs="*", help="default: all but `aged`")
    parser.add_argument(
        "--release",
        nargs=2,
        action="append",
        default=[],
        metavar=("VERSION", "BINARY"),
        help="an earlier release to upgrade from, such as 0.6.0",
    )
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="cases at a time")
    parser.add_argument("--seed", type=int, help="default: a new one for each case")
    parser.add_argument("--age", type=int, default=1260, help="the seconds that `aged` runs")
    parser.add_argument("--list", action="store_true", help="print the cases, and run none")
    args = parser.parse_intermixed_args()
    labels = args.cases or [label for label in CASES if label != "aged"]
    if args.list:
        print(*labels, sep="\n")
        return
    if unknown := [c for c in labels if c not in CASES]:
        parser.error(f"no such case: {', '.join(unknown)}")
    if os.geteuid():
        parser.error("it needs root")
    missing = [p for p in PROGRAMS if not shutil.which(p)]
    if sp.run([sys.executable, "-c", "import pyftpdlib"], capture_output=True).returncode:
        missing.append(f"pyftpdlib for {sys.executable}")
    if missing:
        parser.error(f"install {', '.join(missing)}")
    series = Path(tempfile.mkdtemp(prefix="seine-outside-"))
    shutil.copy(args.binary, series / "seine")
    print(series, sp.check_output([series / "seine", "--version"], text=True), end="", flush=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        held = list(pool.map(lambda job: run(args, series, *job), enumerate(labels)))
    (series / "seine").unlink()
    sys.exit(0 if all(held) else 1)


if sys.argv[1:2] == ["--inside"]:
    inside(sys.argv[2], Setup(*json.loads(sys.argv[3])))
else:
    main()
