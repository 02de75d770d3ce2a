"""Holds a run's record against the promises. It takes the truth from the sender and from tcpdump."""

import collections
import copy
import json
import sys
from collections.abc import Callable
from datetime import datetime
from typing import Any

Record = dict[str, Any]
LOSSES = ("refused", "kernel_drops", "missed")


def meta(alert: Any, name: str) -> str:
    return str(alert["alert"]["metadata"][name][0])


def key(alert: Any) -> tuple[str, ...]:
    return tuple(meta(alert, n) for n in ("rule", "subject", "window"))


def when(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def whole(alert: Any) -> str:
    alert = copy.deepcopy(alert)
    for name in ("log_offset", "saved_at"):
        alert["alert"]["metadata"].pop(name, None)
    return json.dumps(alert, sort_keys=True)


def judge(r: Record) -> tuple[list[str], str]:
    bad: list[str] = [f"panic: {p}" for p in r["panics"]] + r["notes"]

    def report(kind: str, items: list[Any]) -> None:
        if items:
            bad.append(f"{kind}: {len(items)}, {items[:3]}")

    saved, faults, t0 = r["saved"], r["faults"], r["polls"][0]["asked"]

    def during(t: float) -> str:
        return f"t={t - t0:.1f} " + next((f["name"] for f in reversed(faults) if f["start"] <= t + 2), "start")

    may_lose = {t for f in faults for t in f["loses"]}
    counted = {
        meta(a, "rule") + meta(a, "subject"): int(meta(a, "n")) for a in saved if meta(a, "rule").startswith("tally")
    }
    losses: dict[str, int] = {}
    if not r["status"].get("sources"):
        return bad + ["stuck: the cluster gives no status at the end"], ""
    for s in r["status"]["sources"]:
        tap = s["name"]
        if tap not in r["sent"]:
            continue
        lost = sum(s.get(k) or 0 for k in LOSSES)
        rest = r["sent"][tap] - s["accepted"] - lost
        # A flood's refusal excuses nothing: the tallies and the alerts must still be those of the whole wire.
        losses[tap] = lost + max(rest, 0) - min(s["refused"], r.get("forged", {}).get(tap, 0))
        gap = any(b["frames"] is None for b in s.get("blind_spans", []))
        if rest < 0 or rest > 0 and not gap:
            bad.append(
                f"count: {tap} sent {r['sent'][tap]}, accepted {s['accepted']}, {[s.get(k) for k in LOSSES]}, rest {rest}"
            )
        if losses[tap] and tap not in may_lose:
            bad.append(f"loss: {tap} lost {losses[tap]} {[s.get(k) for k in LOSSES]} {s.get('blind_spans')}")
        if losses[tap] < r["must_lose"].get(tap, 0):
            bad.append(f"harness: {tap} lost only {losses[tap]} frames")
        for rule in ("tally_worker", "tally_store"):
            tallies = [(c, n, counted.get(rule + c)) for c, (t, n) in r["blocks"].items() if t == tap]
            report(f"twice {rule} {tap}", [t for t in tallies if (t[2] or 0) > t[1]])
            short = [t for t in tallies if (t[2] or 0) < t[1]]
            if sum(n - (got or 0) for _, n, got in short) > losses[tap] + r.get("unmirrored", {}).get(tap, 0):
                report(f"uncounted {rule} {tap}", short)
    report("repeat", [k for k, n in collections.Counter(map(key, saved)).items() if n > 1])
    if [int(meta(a, "log_offset")) for a in saved] != list(range(len(saved))):
        bad.append("offsets: not 0, 1, 2, ...")
    if [a for _, a in r["seen"]] != saved:
        bad.append(f"reader: the follower's {len(r['seen'])} alerts are not the log's {len(saved)}")
    has_no_sign = r.get("mirror_gave_no_sign", False)
    if has_no_sign or not any(losses.values()) and not any(t in r["sent"] for t in r.get("unmirrored", {})):
        same: Callable[[Any], Any] = (lambda a: key(a)[:2]) if r["shifted"] else whole
        got, want = set(map(same, saved)), set(map(same, r["reference"]))
        report("missing", [(key(a), during(when(a["timestamp"]))) for a in r["reference"] if same(a) not in got])
        report("extra", [(key(a), during(when(a["timestamp"]))) for a in saved if same(a) not in want])
    # Only while the mirror was silent, and for the second that a try waits for its answer.
    as_captured = {
        whole(a)
        for a in r["reference"]
        if has_no_sign and any(f["start"] <= when(a["timestamp"]) <= f["end"] + 1 for f in faults)
    }
    report(
        "honest",
        [
            (key(a), during(when(a["timestamp"])))
            for a in saved
            if ((o := int(a["src_ip"].split(".")[1])) == 60 or 130 <= o < 180) and whole(a) not in as_captured
        ],
    )
    named = {a["src_ip"] for a in saved if meta(a, "rule") == "address_scan"}
    report(
        "unnamed",
        [
            (c, tap, during(t))
            for c, (tap, _, t) in r["scanners"].items()
            if c not in named and not any(tap in f["loses"] and f["start"] - 2 < t < f["end"] + 3 for f in faults)
        ],
    )

    def load(t: float) -> Any:
        return round(min(r["polls"], key=lambda p: float(abs(p["at"] - t)))["load"])

    late, worst = [], [0.0, 0.0]
    for at, a in r["seen"]:
        packet = when(a["timestamp"]) - (meta(a, "rule") == "address_scan")
        if r.get(
            "stamps_fall_behind"
        ):  # Packet time is then not this machine's, so only the sender's record can time an alert.
            if a["src_ip"] not in r["scanners"]:
                continue
            packet = r["scanners"][a["src_ip"]][2]
        packet += max((lag for since, lag in r["mirror_lags"] if since <= packet), default=0)
        near = [f for f in faults if f["start"] <= at and packet <= f["end"] + 14]
        delay = at - max([packet] + [f["end"] for f in near if f["outage"] and f["start"] <= at])
        worst[bool(near)] = max(worst[bool(near)], delay)
        if delay > (15 if near else 2):
            late.append((round(delay, 1), during(packet), f"load {load(at)}"))
    report("late", sorted(late, reverse=True))
    waits = [(when(a["timestamp"]), at) for at, a in r["seen"]]
    lies: list[Any] = []
    before = None
    for p in r["polls"]:
        lost = sum(p["packets"].get(k, 0) for k in LOSSES) if p["packets"] else None
        if p["keeping_up"] and any(t < p["asked"] - 4 and at > p["at"] + 0.25 for t, at in waits):
            lies.append((during(p["asked"]), "alerts wait over 4 s", p["kinds"]))
        if not p["problems"] and any(
            f["shows"] and f["start"] + 4 < p["asked"] and p["at"] < f["end"] - 0.5 for f in faults
        ):
            lies.append((during(p["asked"]), "fault not shown"))
        if (
            not p["problems"]
            and before is not None
            and lost is not None
            and lost > before
            and not any(q["problems"] and 0 < q["at"] - p["at"] < 0.25 for q in r["polls"])
        ):
            lies.append((during(p["asked"]), f"{lost - before} frames just lost"))
        if lost is not None:
            before = max(lost, before or 0)
    report("status", lies)
    if len(r["reference"]) < 5:
        bad.append("harness: too few reference alerts")
    return bad, (
        f"{r['polls'][-1]['at'] - t0:.0f}s frames {sum(r['sent'].values())} lost {losses} alerts {len(saved)}/{len(r['reference'])} "
        f"worst {worst[0]:.1f}/{worst[1]:.1f}s load<={max(p['load'] for p in r['polls']):.0f} kinds {sorted({k for p in r['polls'] for k in p['kinds']})}"
    )


def can_fail(clean: Record) -> list[str]:
    """Spoils the record of a lossless run in one way at a time. Returns the ways that the judge overlooked."""

    def first(r: Record, rule: str) -> Any:
        return next(a for a in r["saved"] if meta(a, "rule") == rule)

    def bump(r: Record, by: int) -> None:
        first(r, "tally_store")["alert"]["metadata"]["n"] = [str(int(meta(first(r, "tally_store"), "n")) + by)]

    spoil: dict[str, Callable[[Record], Any]] = {
        "count": lambda r: r["sent"].update(east=r["sent"]["east"] + 1),
        "loss": lambda r: r["status"]["sources"][0].update(missed=1),
        "twice": lambda r: bump(r, 1),
        "uncounted": lambda r: bump(r, -1),
        "repeat": lambda r: r["saved"].append(r["saved"][0]),
        "offsets": lambda r: r["saved"].pop(1),
        "reader": lambda r: r["seen"].pop(),
        "missing": lambda r: r["saved"].pop(),
        "extra": lambda r: r["reference"].pop(),
        "honest": lambda r: r["saved"][0].update(src_ip="127.130.0.1"),
        "unnamed": lambda r: r["saved"].remove(first(r, "address_scan")),
        "late": lambda r: r["seen"].append((r["seen"][-1][0] + 60, r["seen"][-1][1])),
        "status": lambda r: r["polls"][-1].update(problems=[], packets={"missed": 5}),
    }
    before, overlooked = set(judge(clean)[0]), []
    for kind, change in spoil.items():
        record = copy.deepcopy(clean)
        change(record)
        if not any(b.startswith(kind) for b in set(judge(record)[0]) - before):
            overlooked.append(kind)
    return overlooked


if __name__ == "__main__":
    print(*judge(json.load(open(sys.argv[1]))), sep="\n")
