"""The whole day as processes on this machine, in a network namespace of its own."""

import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from flows import count_records
from machines import found, prepare, slow_down, start, tap_flags
from plan import CUT, CUT_SECONDS, DOWN_SECONDS, FREEZE, POWER_LOSS, Day, append, sleep_until
from record import Operator, watch

KEEPERS = 4
WORKER_NODES = 4
INGRESSES = 4
# The firewall tells the ingress that is cut off by its group.
CUT_GROUP = 7000
CUT_RULES = f"""
add table inet cut
add chain inet cut out {{ type filter hook output priority 0; }}
add chain inet cut in {{ type filter hook input priority 0; }}
add rule inet cut out meta skgid {CUT_GROUP} ct mark set 1
"""


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class Stage:
    def __init__(self, program: str, day: Day, record: Path) -> None:
        self.program, self.day, self.record = program, day, record
        self.folder = record / "cluster"
        self.archive = self.folder / "flows"
        self.operator = Operator(program, self.folder)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, tier: str, name: str, *flags: object, group: int | None = None) -> None:
        self.processes[name] = start(self.operator, self.record, tier, name, *flags, group=group)

    def start_keeper(self, name: str) -> None:
        self.start("keeper", name, "--data", self.folder / "data" / name, "--http", "127.0.0.1:0")

    def start_all(self) -> None:
        prepare(self.operator, self.day, [f"k{nth}=127.0.0.1:{7400 + nth}" for nth in range(KEEPERS)])
        for nth in range(KEEPERS):
            self.start_keeper(f"k{nth}")
        found(self.operator, self.day, self.record)
        self.start("archiver", "a1", "--to", self.archive, "--keep", "7d")
        # The doubled pool fits with one node lost.
        each = -(-2 * self.day.scaled(60) // (WORKER_NODES - 1))
        for name in (f"w{nth}" for nth in range(WORKER_NODES)):
            self.start("worker", name, "--name", name, "--workers", each, "--http", "127.0.0.1:0")
        for nth in range(INGRESSES):
            taps = list(range(self.day.taps))
            # The first, which is cut off, has a sixteenth of the taps.
            few = max(1, self.day.taps // 16)
            own, group = (taps[few:][nth - 1 :: INGRESSES - 1], None) if nth else (taps[:few], CUT_GROUP)
            flags = tap_flags(self.day, self.record, f"i{nth}", own)
            self.start("ingress", f"i{nth}", *flags, "--spool-dir", self.folder / "spool" / str(nth), group=group)

    def busiest_worker_node(self) -> subprocess.Popen[bytes]:
        return self.processes[max(self.operator.status()["worker_nodes"], key=lambda it: len(it["shards"]))["name"]]

    @contextmanager
    def fault(self, name: str, share: float) -> Iterator[None]:
        sleep_until(self.day.at(share))
        began = time.time()
        yield
        append(self.record / "faults.jsonl", {"name": name, "from": began, "until": time.time()})

    def cause_faults(self) -> None:
        with self.fault("cut", CUT):
            nft("add rule inet cut in ct mark 1 drop")
            time.sleep(CUT_SECONDS)
            nft("flush chain inet cut in")
        with self.fault("freeze", FREEZE):
            frozen = self.busiest_worker_node()
            frozen.send_signal(signal.SIGSTOP)
            time.sleep(DOWN_SECONDS)
            frozen.send_signal(signal.SIGCONT)
        with self.fault("power loss", POWER_LOSS):
            name = next(group["leader"] for group in self.operator.status()["groups"] if group["name"] == "control")
            # It goes silent first, as such a machine does. Its unsynced writes survive.
            self.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(DOWN_SECONDS)
            self.processes[name].kill()
            self.processes[name].wait()
            self.start_keeper(name)
        slowed = {"ingress": self.processes["i1"].pid, "worker": self.busiest_worker_node().pid}
        slow_down(self.day, self.record, slowed)


def rehearse(program: str, day: Day, record: Path) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    nft(CUT_RULES)
    stage = Stage(program, day, record)
    stage.folder.mkdir()
    try:
        stage.start_all()
        threading.Thread(target=stage.cause_faults, daemon=True).start()
        watch(stage.operator, day, record)
        ingresses = [stage.processes[f"i{nth}"] for nth in range(INGRESSES)]
        for ingress in ingresses:
            ingress.terminate()
        for ingress in ingresses:
            ingress.wait(60)
        count_records(stage.operator, day, stage.archive, record)
    finally:
        for process in stage.processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(stage.folder)
