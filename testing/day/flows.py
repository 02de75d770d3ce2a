"""Counts the records that a day left in the flow history, and holds them against its frames."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from plan import Day, Json, entries
from record import STATUS_EVERY, Operator

# The records of the flows that were open at the end have this long to be stored.
LAST_RECORDS = 180
SUMS = """
import duckdb, json, sys
duckdb.execute("set enable_progress_bar = false")
sums = "select count(*), sum(pkts_toserver::int8 + pkts_toclient), sum(bytes_toserver::int8 + bytes_toclient)"
print(json.dumps(duckdb.execute(sums + " from read_parquet(?)", [sys.argv[1]]).fetchone()))
"""
NOBODY = "192.0.2.255"


def count_records(operator: Operator, day: Day, archive: Path, record: Path) -> None:
    """Call it once all taps have stopped. DuckDB counts, so that no code of Seine's vouches for the files."""
    history: Json = {}
    stopped = time.time()
    while time.time() < stopped + LAST_RECORDS:
        status = operator.status()
        history = status.get("history") or history
        if history.get("stored_ns") and history["stored_ns"] >= status.get("horizon_ns", 2**64):
            break
        time.sleep(STATUS_EVERY)
    waited = time.time() - stopped
    span = [time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(it)) for it in [day.start + 1, day.at(1)]]
    search = operator.command("flows", "--host", NOBODY, "--since", span[0], "--until", span[1])
    coverage = subprocess.run(search, capture_output=True, text=True).stderr
    python = os.environ.get("DUCKDB_PYTHON", sys.executable)
    sums = json.loads(subprocess.check_output([python, "-c", SUMS, archive / "flows/*/*.parquet"]))
    counted = {"history": history, "waited": waited, "coverage": coverage, "sums": sums}
    (record / "records.json").write_text(json.dumps(counted))


def check_records(record: Path) -> Iterator[str]:
    counted = json.loads((record / "records.json").read_text())
    (records, packets, _), frames = counted["sums"], entries(record / "status.jsonl")[-1]["packets"]
    print(f"{records:,} records of {packets:,} packets, all stored {counted['waited']:.0f} s after the taps stopped")
    if given_up := counted["history"]["given_up_records"]:
        yield f"{given_up:,} records were given up"
    if packets != frames["accepted"]:
        yield f"the records count {packets - frames['accepted']:+,} packets more than were accepted"
    gaps = [line.strip() for line in counted["coverage"].splitlines() if "Gap from" in line]
    if others := [gap for gap in gaps if not (frames["refused"] and "refused or lost" in gap)]:
        yield f"the history has {len(others)} gaps with no refusal, such as: {others[0]}"
    if "Coverage:" not in counted["coverage"]:
        yield f"a search failed: {counted['coverage']}"


def check_records_by_reference(detect: list[str], record: Path) -> Iterator[str]:
    wanted = [0, 0, 0]
    with subprocess.Popen([*detect, "--flows"], stdout=subprocess.PIPE) as reference:
        for flow in (json.loads(line)["flow"] for line in reference.stdout or []):
            both_ways = (flow[f"{what}_toserver"] + flow[f"{what}_toclient"] for what in ["pkts", "bytes"])
            wanted = [before + more for before, more in zip(wanted, [1, *both_ways], strict=True)]
    if wanted != (found := json.loads((record / "records.json").read_text())["sums"]):
        yield f"the records, their packets and their bytes are {found}, and the reference's {wanted}"
