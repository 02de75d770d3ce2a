"""Says where a day's time went: how long each stage took to pass a moment, and what its machines did meanwhile."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable
from itertools import accumulate
from pathlib import Path

from judge import TIERS, Phase, cores, phases
from plan import Day, Json, entries

# No divisor of a batch's length, so that the moments fall evenly within the batches.
STEP = 0.07

Stage = Callable[[Json], float]


def passed_by(machines: str, share: float) -> Stage:
    """The packet time that this share of the taps or worker nodes has reached."""

    def stage(progress: Json) -> float:
        times = sorted(progress[machines].values(), reverse=True) or [0]
        return float(times[max(0, round(share * len(times)) - 1)])

    return stage


STAGES: dict[str, Stage] = {
    "taps: half": passed_by("taps", 0.5),
    "90%": passed_by("taps", 0.9),
    "last": passed_by("taps", 1),
    "horizon": lambda progress: progress["horizon"],
    "workers: half": passed_by("workers", 0.5),
    "90% ": passed_by("workers", 0.9),
    "last ": passed_by("workers", 1),
    "saved": lambda progress: progress["saved"],
}


def row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def heading(*cells: str) -> None:
    print()
    row(*(cell.strip() for cell in cells))
    print("|---" * len(cells) + "|")


def moments(day: Day, spans: list[Phase]) -> dict[Phase, list[float]]:
    found: dict[Phase, list[float]] = {}
    for moment in (day.start + nth * STEP for nth in range(1, int(day.seconds / STEP))):
        found.setdefault(next(it for it in spans if it.start <= moment < it.end), []).append(moment)
    return found


def show_stages(by_phase: dict[Phase, list[float]], progress: list[Json]) -> None:
    reached = [list(accumulate(map(stage, progress), max)) for stage in STAGES.values()]

    def waits(moment: float) -> list[float]:
        places = (min(bisect_left(times, moment * 1e9), len(progress) - 1) for times in reached)
        return [progress[place]["time"] - moment for place in places]

    heading("Seconds until a moment is passed by", *STAGES)
    for phase, found in by_phase.items():
        ranked = sorted(map(waits, found), key=lambda it: it[-1])
        middle, hundredth = len(ranked) // 2, max(1, len(ranked) // 100)
        typical = ranked[middle - hundredth : middle + hundredth]
        for name, chosen in [("typical", typical), ("slowest 1%", ranked[-hundredth:])]:
            row(f"{phase.name}, {name}", *(f"{sum(column) / len(column):.2f}" for column in zip(*chosen, strict=True)))


def show_laggards(by_phase: dict[Phase, list[float]], progress: list[Json], spans: list[Phase]) -> None:
    heading("Phase", "Taps that alone held the horizon", "Worker nodes that alone were last", "Nodes at the horizon")
    for phase in by_phase:
        seen = [it for it in progress if next((p for p in spans if p.start <= it["time"] < p.end), None) == phase]
        cells = []
        for machines in ["taps", "workers"]:
            last: Counter[str] = Counter()
            for times in (it[machines] for it in seen):
                least = min(times.values(), default=0)
                behind = [name for name, time in times.items() if time == least]
                last.update(behind if len(behind) <= max(1, len(times) // 10) else [])
            cells.append(", ".join(f"{name} {count / len(seen):.0%}" for name, count in last.most_common(3)))
        level = [time >= it["horizon"] for it in seen for time in it["workers"].values()]
        row(phase.name, *cells, f"{sum(level) / max(1, len(level)):.0%}")


def show_machines(by_phase: dict[Phase, list[float]], record: Path) -> None:
    uses = ["Computing", "Generating", "Seine's system calls", "All else", "Withheld", "Idle"]
    heading("Cores", *uses, "Disks busy", "MB/s sent", "MB/s written")
    for phase, found in by_phase.items():
        # Other phases can interrupt one, so its longest unbroken stretch stands for it.
        breaks = [0, *(nth for nth in range(1, len(found)) if found[nth] - found[nth - 1] > 1), len(found)]
        first, beyond = max(zip(breaks, breaks[1:], strict=False), key=lambda it: it[1] - it[0])
        span = found[first], found[beyond - 1] + STEP
        for tier in TIERS:
            gauges = [entries(path) for path in record.glob(f"gauge-{tier}-*.jsonl")]
            machines = list({gauge[0]["machine"]: gauge for gauge in gauges}.values())
            own, made, kernel = (cores(gauges, it, *span) for it in ["cpu", "generator_cpu", "kernel_cpu"])
            whole, stolen, disks, sent, written = (
                cores(machines, it, *span)
                for it in ["machine_cpu", "stolen_cpu", "disk_busy", "sent_bytes", "written_bytes"]
            )
            idle = sum(gauge[0]["cores"] for gauge in machines) - whole - stolen
            used = (f"{it:.1f}" for it in [own - made - kernel, made, kernel, whole - own, stolen, idle])
            row(f"{phase.name}, {tier}", *used, f"{disks / len(machines):.0%}", round(sent / 1e6), round(written / 1e6))


def breakdown(day: Day, record: Path) -> None:
    spans, progress = phases(day, record), entries(record / "progress.jsonl")
    by_phase = moments(day, spans)
    show_stages(by_phase, progress)
    show_laggards(by_phase, progress, spans)
    show_machines(by_phase, record)
