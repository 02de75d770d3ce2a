#!/usr/bin/env python3
"""labelled-captures.py FOLDER: holds `seine detect` against the two tables of a folder, whose answers are model-labelled."""

import csv
import json
import os
import subprocess
import sys
from ipaddress import ip_address, ip_network
from pathlib import Path

HERE = Path(__file__).resolve().parent
FOLDER = HERE.parent / sys.argv[1]
Row = dict[str, str]


def table(name: str) -> list[Row]:
    return list(csv.DictReader(open(FOLDER / name), delimiter="\t", quoting=csv.QUOTE_NONE))


def words(cell: str) -> list[str]:
    return [] if cell == "-" else cell.split()


def detect(row: Row, *flags: str) -> list[dict]:
    argv = [os.environ.get("SEINE", "seine"), "detect", "-r", str(FOLDER / row["file"]), *words(row["flags"]), *flags]
    return [json.loads(line) for line in subprocess.run(argv, capture_output=True, check=True).stdout.splitlines()]


def alert_fault(row: Row) -> str | None:
    judged = [alert for alert in detect(row) if row.get("severity", "-") in ("-", str(alert["alert"]["severity"]))]
    named = {ip_address(alert["src_ip"]) for alert in judged}

    def is_named(prefix: str) -> bool:
        return any(address in ip_network(prefix) for address in named)

    if not all(map(is_named, words(row["must_name"]))):
        return "missed"
    is_false = bool(named) if row["must_spare"] == "*" else any(map(is_named, words(row["must_spare"])))
    return "false alert" if is_false else None


def event_fault(row: Row) -> str | None:
    found = [alert["alert"]["metadata"] for alert in detect(row, "--rules", str(HERE / "lib/events.seine"))]
    subjects = [each["subject"][0] for each in found if each["rule"] == [row["event"]]]
    count = sum(row["subject_holds"] == "-" or row["subject_holds"] in subject for subject in subjects)
    return None if count == int(row["count"]) else f"{count} {row['event']}, not {row['count']}"


results = [(row, alert_fault(row)) for row in table("alerts.tsv")]
results += [(row, event_fault(row)) for row in table("events.tsv")]
wrong = [f"{row['file']}: {fault}" for row, fault in results if fault]
print("\n".join([*wrong, f"{len(results) - len(wrong)} of {len(results)} right"]))
sys.exit(bool(wrong))
