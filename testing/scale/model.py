#!/usr/bin/env python3
"""A carrier at a fiftieth of its size, on machines that are as busy as a real one's. See README.md."""

import argparse
import json
import os
import re
import shutil
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path

from rig import CUT_GROUP, Json, Rig, enter_namespaces, run, sleep_until

TAPS = 8
VICTIM = "198.51.100.30/32"
THROTTLED_FROM = 44
# From an alert's timestamp, which is up to a second after its packet.
HEALTHY_DELAY = 1
RECOVERY_DELAY = 14


@dataclass(frozen=True)
class Scenario:
    seconds: int = 140
    rate: int = 1_240_000
    nodes: int = 4
    shards: int = 128
    # How busy the honest traffic keeps the worker nodes and the keepers. 0 leaves them unthrottled.
    busy: tuple[float, float] = (0.5, 0.5)
    traffic: str = ""
    # Forged SYNs a second on a tap of their own, with a new victim every 3 s.
    moving: int = 0
    # It begins in the 60th second.
    fault: Callable[["Model"], None] | None = None

    @property
    def overload(self) -> float:
        """The share of the frames that must be refused."""
        return max(0, 1 - 1 / max(*self.busy, 1))


def flood(per_s: str, until: int = 125) -> str:
    return f"flood={per_s},flood_from=55,flood_until={until}"


def slow(name: str) -> Callable[["Model"], None]:
    return lambda model: model.rig.throttle(name, model.rig.quotas[name] / 3)


def cut(model: "Model") -> None:
    model.rig.cut(30)


def restart(model: "Model") -> None:
    names = model.rig.tier("k") + model.rig.tier("w")
    for name in names:
        model.rig.processes[name].kill()
    time.sleep(5)
    for name in names:
        model.rig.restart(name)


OVERLOAD = Scenario(seconds=120, rate=1_000_000, nodes=2, shards=16, busy=(1.5, 0), traffic="carrier")
SCENARIOS = {
    "flood": Scenario(traffic=flood("160k")),
    "large-flood": Scenario(traffic=flood("3M")),
    "flood-on-keepers": Scenario(seconds=200, busy=(0, 0.5), traffic=flood("200k", 190)),
    "moving-flood": Scenario(moving=200_000),
    "overload": OVERLOAD,
    "heavy-overload": replace(OVERLOAD, nodes=1, busy=(3, 0)),
    "slow-keeper": Scenario(fault=slow("k0")),
    "slow-worker": Scenario(fault=slow("w0")),
    "cut": Scenario(fault=cut),
    "restart": Scenario(fault=restart),
}


@dataclass(frozen=True)
class Alert:
    printed: float
    time: float
    key: tuple[str, str, str]

    @staticmethod
    def of(line: str) -> "Alert":
        printed, text = line.split(" ", 1)
        eve = json.loads(text)
        rule, subject, window = (eve["alert"]["metadata"][name][0] for name in ["rule", "subject", "window"])
        return Alert(float(printed), datetime.fromisoformat(eve["timestamp"]).timestamp(), (rule, subject, window))


class Model:
    def __init__(self, rig: Rig, scenario: Scenario, seed: int) -> None:
        self.rig, self.scenario = rig, scenario
        rig.found(4, scenario.nodes, scenario.shards)
        self.start = int(time.time()) + 3
        shape = f"rate={scenario.rate},flows={scenario.rate * 40 // 62},scan={scenario.rate // 1240}"
        self.spec = f"seed={seed},start={self.start},seconds={scenario.seconds},taps={TAPS},cut,{shape}"
        self.spec += f",{scenario.traffic}" * bool(scenario.traffic)
        self.statuses: dict[int, Json] = {}
        self.fault = (float("inf"), float("inf"))

    def ingest(self, name: str, interfaces: list[str], group: int | None = None) -> None:
        rig = self.rig
        flags = ["--ring", "64MiB", "--spool", "2GiB", "--spool-dir", rig.folder / f"{name}-spool"]
        flags += ["--receipt", rig.folder / f"{name}.receipt", *(f"--interface={it}" for it in interfaces)]
        rig.spawn(name, rig.program, "ingest", "--dir", rig.cluster, *flags, group=group)

    def throttle(self) -> None:
        """Holds each tier to the CPU at which the last 10 s would have kept it so busy."""
        sleep_until(self.start + THROTTLED_FROM - 10)
        before = {name: self.rig.cpu_seconds(name) for name in self.rig.processes}
        sleep_until(self.start + THROTTLED_FROM)
        for letter, busy in zip("wk", self.scenario.busy, strict=True):
            names = self.rig.tier(letter) if busy else []
            cores = [(self.rig.cpu_seconds(name) - before[name]) / 10 for name in names]
            for name in names:
                self.rig.throttle(name, (max(cores) if letter == "k" else sum(cores) / len(cores)) / busy)
        if self.scenario.fault:
            sleep_until(self.start + 60)
            began = time.time()
            self.scenario.fault(self)
            self.fault = began, time.time()

    def play(self) -> None:
        taps = [f"gen:{self.spec},tap={nth}" for nth in range(TAPS)]
        self.ingest("i0", taps[:1], CUT_GROUP)
        self.ingest("i1", taps[1:])
        if self.scenario.moving:
            run("ip", "link", "add", "tap", "type", "veth", "peer", "name", "wire")
            for link in ["tap", "wire"]:
                run("ip", "link", "set", link, "arp", "off", "up")
            self.ingest("i2", ["peering=tap"])
            times = self.start + 55, self.start + 125
            self.rig.spawn("forge", self.rig.build("forge"), "wire", self.scenario.moving, *times, 3)
        threading.Thread(target=self.throttle, daemon=True).start()
        for second in range(self.scenario.seconds + 90):
            sleep_until(self.start + second)
            if status := self.rig.status():
                self.statuses[second] = status
                if status["saved_ns"] / 1e9 > self.start + self.scenario.seconds + 3:
                    break
        for name in self.rig.tier("i"):
            self.rig.processes[name].terminate()
            self.rig.processes[name].wait(30)

    def packets_at(self, second: int) -> Json:
        packets: Json = self.statuses[min(self.statuses, key=lambda it: abs(it - second))]["packets"]
        return packets

    def check_delays(self, alerts: list[Alert]) -> Iterator[str]:
        began, ended = self.fault
        late = 0
        for alert in (it for it in alerts if it.time > self.start + 15):
            is_recovering = alert.printed >= began and alert.time < ended + RECOVERY_DELAY
            delay = alert.printed - (max(alert.time, ended) if is_recovering else alert.time)
            late += delay > (RECOVERY_DELAY if is_recovering or self.scenario.overload else HEALTHY_DELAY)
        print("second  slowest alert  refused frames")
        for second in range(0, self.scenario.seconds, 10):
            delays = [it.printed - it.time for it in alerts if 0 <= it.time - self.start - second < 10]
            refused = self.packets_at(second + 10)["refused"] - self.packets_at(second)["refused"]
            print(f"{second:6} {max(delays, default=0):14.1f} {refused:15,}")
        if late:
            yield f"{late} of {len(alerts)} alerts were late"

    def check_frames(self) -> Iterator[str]:
        if self.scenario.overload:
            first, last = self.packets_at(80), self.packets_at(self.scenario.seconds - 2)
            share = (last["refused"] - first["refused"]) / (last["offered"] - first["offered"])
            if share > self.scenario.overload + 0.1:
                yield f"{share:.0%} of the frames were refused, where {self.scenario.overload:.0%} would do"
            return
        forged = 0
        for source in (
            it for path in self.rig.folder.glob("*.receipt") for it in json.loads(path.read_text())["sources"]
        ):
            for refusal in (it for it in source["refusals"] if it.get("floods") and re.fullmatch("0*", it["groups"])):
                is_victims = all(VICTIM in (it["from"], it["to"]) for it in refusal["floods"])
                forged += refusal["count"] * (is_victims or source["name"] == "peering")
        packets = self.packets_at(max(self.statuses))
        if others := max(0, packets["refused"] - forged) + packets["kernel_drops"] + packets["missed"]:
            yield f"{others:,} frames were lost that were no flood's"

    def check_attacks(self, alerts: list[Alert]) -> Iterator[str]:
        planted = self.rig.folder / "planted.json"
        run(self.rig.program, "gen", self.spec, "--planted", planted)
        named = Counter(alert.key[:2] for alert in alerts)
        wrong = Counter({"alerts were saved twice": len(alerts) - len({alert.key for alert in alerts})})
        for plant in json.loads(planted.read_text())["planted"]:
            count, expect = named.pop((plant["rule"], plant["subject"]), 0), plant["expect"]
            wrong["attacks were missed"] += not (count or expect in ["never", "maybe"] or self.scenario.overload)
            wrong["decoys were named"] += count > 0 and expect == "never"
            wrong["attacks were named again"] += count > 1 and expect == "once"
        # A moving flood's own senders can be named.
        wrong["subjects were not planted"] = 0 if self.scenario.moving else len(named)
        yield from (f"{count} {what}" for what, count in (+wrong).items())

    def faults(self) -> list[str]:
        alerts = [Alert.of(line) for line in (self.rig.folder / "reader.out").read_text().splitlines()]
        return [*self.check_delays(alerts), *self.check_frames(), *self.check_attacks(alerts)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--seine", default=shutil.which(os.environ.get("SEINE", "target/release/seine")))
    arguments = parser.parse_args()
    enter_namespaces()
    print("seed", arguments.seed)
    folder = Path(tempfile.mkdtemp(prefix="seine-scale-"))
    try:
        model = Model(Rig(arguments.seine, folder), SCENARIOS[arguments.scenario], arguments.seed)
        model.play()
        faults = model.faults()
    finally:
        run("umount", "--lazy", folder)
        folder.rmdir()
    print(*(f"FAILED: {fault}" for fault in faults), f"It {'did not hold' if faults else 'held'}.", sep="\n")
    return bool(faults)


if __name__ == "__main__":
    sys.exit(main())
