"""Holds a day's record against what the day must show. Each check gives its faults."""

import json
import statistics
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from flows import check_records, check_records_by_reference
from machines import write_feed
from plan import FLOOD, FLOOD_VICTIM, LAST_QUARTER, NETWORKS, SLOW, SLOW_SECONDS, Day, Json, entries

# From an alert's timestamp, which is up to a second after its packet.
HEALTHY_DELAY = 1
RECOVERY_DELAY = 14
# A live tap corrects its stamps by its clock's error.
TIME_TOLERANCE = 0.1
MOST_GROWTH = 0.05
TIERS = ["ingress", "keeper", "worker", "archiver"]


@dataclass(frozen=True)
class Alert:
    printed: float
    time: float
    rule: str
    subject: str
    window: str
    is_provisional: bool
    is_withdrawn: bool

    @staticmethod
    def of(printed: str, line: str) -> "Alert":
        eve = json.loads(line)
        fields = eve["alert"]["metadata"]
        rule, subject, window = (fields[name][0] for name in ["rule", "subject", "window"])
        time = datetime.fromisoformat(eve["timestamp"]).timestamp()
        return Alert(float(printed), time, rule, subject, window, "provisional" in fields, "withdrawn" in fields)

    @property
    def key(self) -> tuple[str, str, str]:
        return self.rule, self.subject, self.window


@dataclass(frozen=True)
class Phase:
    name: str
    start: float
    end: float
    limit: float


def phases(day: Day, record: Path) -> list[Phase]:
    """An alert belongs to the first one that its wait touches."""

    def noted(file: str, limit: float) -> list[Phase]:
        found = entries(record / file) if (record / file).exists() else []
        return [Phase(it["name"], it["from"], it["until"] + RECOVERY_DELAY, limit) for it in found]

    return [
        *noted("faults.jsonl", RECOVERY_DELAY),
        Phase("slow machines", day.at(SLOW), day.at(SLOW) + SLOW_SECONDS + RECOVERY_DELAY, RECOVERY_DELAY),
        Phase("opening", day.start, day.start + RECOVERY_DELAY, HEALTHY_DELAY),
        *reversed(noted("growth.jsonl", HEALTHY_DELAY)),
        Phase("flood", day.at(FLOOD[0]), day.at(FLOOD[1]), HEALTHY_DELAY),
        Phase("last quarter", day.at(LAST_QUARTER), day.at(1), HEALTHY_DELAY),
        Phase("all else", day.start, float("inf"), HEALTHY_DELAY),
    ]


def check_steps(day: Day, record: Path) -> Iterator[str]:
    steps = {"scale", "reshape", "cut", "freeze", "power loss"}
    for step in steps - {phase.name for phase in phases(day, record)}:
        yield f"the record has no finished {step}"
    for tier in ["ingress", "worker"]:
        if not (record / f"slowed-{tier}").exists():
            yield f"no {tier} machine was slowed"


def check_delays(day: Day, record: Path, alerts: list[Alert]) -> Iterator[str]:
    spans, first_printed = phases(day, record), {alert.key: alert.printed for alert in reversed(alerts)}
    delays: dict[tuple[Phase, str], list[float]] = defaultdict(list)
    for alert in alerts:
        phase = next(it for it in spans if alert.printed >= it.start and alert.time < it.end)
        if alert.is_provisional:
            if alert.printed == first_printed[alert.key]:
                delays[phase, ", provisional"].append(alert.printed - alert.time)
        elif phase.name == "cut":
            returned = phase.end - RECOVERY_DELAY
            delays[phase, ", saved, from the return"].append(max(0, alert.printed - max(alert.time, returned)))
        else:
            delays[phase, ""].append(alert.printed - alert.time)
    for (phase, kind), found in sorted(delays.items(), key=lambda item: item[0][0].start):
        late = sum(delay > phase.limit for delay in found)
        figures = f"{len(found)} alerts, median {statistics.median(found):.2f} s, slowest {max(found):.2f} s"
        print(f"{phase.name}{kind}: {figures}")
        if late:
            yield f"{phase.name}{kind}: {late} alerts took over {phase.limit} s"
    if not any(phase.name == "cut" and "provisional" in kind for phase, kind in delays):
        yield "no provisional alert came in the cut"


def check_attacks(program: str, day: Day, record: Path, saved: list[Alert]) -> Iterator[str]:
    subprocess.run([program, "gen", day.spec, "--planted", record / "planted.json"], check=True)
    times: dict[tuple[str, str], list[float]] = defaultdict(list)
    feed = set(day.feed)
    for alert in saved:
        if alert.rule != "listed_contact" or feed.isdisjoint(alert.subject.split()):
            times[alert.rule, alert.subject].append(alert.time)
    wrong: dict[str, list[object]] = defaultdict(list)
    for plant in json.loads((record / "planted.json").read_text())["planted"]:
        expect, found = plant["expect"], times.pop((plant["rule"], plant["subject"]), [])
        if not found:
            wrong["attacks were missed"] += [plant] * (expect not in ["never", "maybe"])
        elif expect == "never":
            wrong["decoys were named"].append(plant)
        elif expect == "once" and len(found) > 1:
            wrong["attacks were named again"].append(plant)
        elif "time_ns" in plant and abs(min(found) - plant["time_ns"] / 1e9) > TIME_TOLERANCE:
            wrong["attacks had another time"].append(plant)
    wrong["subjects were not planted"] += times
    wrong["alerts were saved twice"] += [key for key, count in Counter(it.key for it in saved).items() if count > 1]
    yield from (f"{len(cases)} {what}, such as {cases[0]}" for what, cases in wrong.items() if cases)


def check_reference(program: str, day: Day, record: Path, saved: list[Alert]) -> Iterator[str]:
    settings = ["--network", NETWORKS, "--list", f"threats={write_feed(day, record)}"]
    detect = [program, "detect", "-r", f"gen:{day.spec}", *settings]
    yield from check_records_by_reference(detect, record)
    lines = subprocess.check_output(detect, text=True).splitlines()
    wanted = {(alert.key, alert.time) for alert in (Alert.of("0", line) for line in lines)}
    print(f"the reference has {len(wanted)} alerts, and the cluster {len(saved)}")
    if different := wanted ^ {(alert.key, alert.time) for alert in saved}:
        yield f"{len(different)} alerts are only the reference's or only the cluster's, such as {min(different)}"


def is_forged(refusal: Json) -> bool:
    """No honest frame goes to or comes from the flood's victim."""
    ends = [(it["from"], it["to"]) for it in refusal.get("floods", [])]
    return bool(ends) and not int(refusal["groups"], 16) and all(FLOOD_VICTIM in it for it in ends)


def check_frames(day: Day, record: Path) -> Iterator[str]:
    packets = entries(record / "status.jsonl")[-1]["packets"]
    sources = [it for path in record.glob("receipt-*.json") for it in json.loads(path.read_text())["sources"]]
    forged = sum(it["count"] for source in sources for it in source["refusals"] if is_forged(it))
    print(f"{packets['accepted']:,} frames accepted and {packets['refused']:,} refused, {forged:,} of them forged")
    if len(sources) != day.taps:
        yield f"{len(sources)} of {day.taps} taps left a receipt"
    if packets["refused"] > forged:
        yield f"{packets['refused'] - forged:,} refused frames may have been honest"
    if lost := packets["kernel_drops"] + packets["missed"]:
        yield f"{lost:,} frames were dropped or missed"
    if packets["accepted_checksum"] != packets["applied_checksum"]:
        yield "the applied packets are not the accepted ones"


def cores(gauges: list[list[Json]], counter: str, start: float, end: float) -> float:
    """A process that was started again counts from zero."""
    steps = (pair for gauge in gauges for pair in pairwise(gauge) if start <= pair[1]["time"] < end)
    return float(sum(max(0, after[counter] - before[counter]) for before, after in steps) / (end - start))


def peak(gauges: list[list[Json]], what: str, start: float, end: float) -> int:
    return sum(max((it[what] for it in gauge if start <= it["time"] < end), default=0) for gauge in gauges)


def check_use(day: Day, record: Path) -> Iterator[str]:
    for tier in TIERS:
        gauges = [entries(path) for path in record.glob(f"gauge-{tier}-*.jsonl")]
        machines = list({gauge[0]["machine"]: gauge for gauge in gauges}.values())
        for name, span in [("flood", FLOOD), ("last quarter", (LAST_QUARTER, 1))]:
            own, made = (cores(gauges, it, *map(day.at, span)) for it in ["cpu", "generator_cpu"])
            whole, stolen = (cores(machines, it, *map(day.at, span)) for it in ["machine_cpu", "stolen_cpu"])
            of_machines = f"whole machines {whole:.1f}, withheld by their hosts {stolen:.1f}"
            print(f"{tier} cores, {name}: Seine {own - made:.1f}, generator {made:.1f}, {of_machines}")
        for what in ["memory", "disk"] if tier == "keeper" else ["memory"]:
            # Both rise and fall with each round of checkpoints, so a minute's peaks are compared.
            before, after = (peak(gauges, what, day.at(share) - 60, day.at(share)) for share in [LAST_QUARTER, 1])
            print(f"{tier} {what}, last quarter: from {before / 2**30:.2f} to {after / 2**30:.2f} GiB")
            if not 0 < after < before * (1 + MOST_GROWTH):
                yield f"{tier} {what} did not stay within {MOST_GROWTH:.0%} in the last quarter"


def judge(program: str, day: Day, record: Path, with_reference: bool) -> bool:
    alerts = [Alert.of(*line.split(" ", 1)) for line in (record / "alerts.log").read_text().splitlines()]
    saved = [alert for alert in alerts if not alert.is_provisional]
    print(f"{len(saved)} alerts were saved, and {sum(it.is_withdrawn for it in alerts)} provisional ones withdrawn")
    faults = [
        *check_steps(day, record),
        *check_frames(day, record),
        *check_attacks(program, day, record, saved),
        *check_records(record),
        *check_delays(day, record, alerts),
        *check_use(day, record),
        *(check_reference(program, day, record, saved) if with_reference else []),
    ]
    print(*(f"FAILED: {fault}" for fault in faults), f"The day {'did not hold' if faults else 'held'}.", sep="\n")
    return not faults
