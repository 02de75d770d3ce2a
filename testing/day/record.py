"""Records a day from outside: the alerts, the status, and what each process uses."""

import json
import os
import subprocess
import threading
import time
from pathlib import Path

from plan import GROWTH, Day, Json, append, sleep_until

STATUS_EVERY = 2
PROGRESS_EVERY = 0.1
GAUGE_EVERY = 3
# The last alerts have this long to come.
GRACE = 15
TICKS = os.sysconf("SC_CLK_TCK")


class Operator:
    def __init__(self, program: str, access: Path) -> None:
        self.program, self.access = program, access

    def command(self, verb: str, *more: object) -> list[str]:
        return [self.program, verb, *map(str, more), "--dir", str(self.access)]

    def run(self, verb: str, *more: object) -> None:
        subprocess.run(self.command(verb, *more), check=True, stdout=subprocess.DEVNULL)

    def status(self) -> Json:
        """Empty if the cluster does not answer."""
        done = subprocess.run(self.command("status", "--json"), capture_output=True)
        status: Json = json.loads(done.stdout or "{}")
        return status if "packets" in status else {}


def grow(operator: Operator, day: Day, record: Path) -> None:
    """Doubles the pool, and then the partitions."""
    sleep_until(day.at(GROWTH))
    status = operator.status()
    for verb, *more in [("scale", 2 * status["workers"]), ("reshape", "--partitions", 2 * status["partitions"])]:
        began = time.time()
        operator.run(verb, *more)
        append(record / "growth.jsonl", {"name": verb, "from": began, "until": time.time()})


def follow_progress(operator: Operator, record: Path) -> None:
    """The packet time that each stage has reached, often enough to tell one round from the next."""
    while True:
        asked = time.time()
        if status := operator.status():
            progress = {
                "time": time.time(),
                "taps": {it["name"]: it["promised_ns"] for it in status["sources"]},
                "horizon": status["horizon_ns"],
                "workers": {it["name"]: it["time_ns"] or 0 for it in status["worker_nodes"] if it["shards"]},
                "saved": status["saved_ns"],
            }
            append(record / "progress.jsonl", progress)
        # A large cluster's status is dear, and must not load what it measures.
        time.sleep(max(PROGRESS_EVERY, min(STATUS_EVERY, time.time() - asked)))


def watch(operator: Operator, day: Day, record: Path) -> None:
    follow = operator.command("alerts", "--follow", "--provisional", "--stamp")
    with (record / "alerts.log").open("w") as log, subprocess.Popen(follow, stdout=log) as reader:
        threading.Thread(target=grow, args=(operator, day, record), daemon=True).start()
        threading.Thread(target=follow_progress, args=(operator, record), daemon=True).start()
        try:
            while time.time() < day.at(1) + GRACE:
                if status := operator.status():
                    append(record / "status.jsonl", {"time": time.time(), **status})
                time.sleep(STATUS_EVERY)
        finally:
            reader.terminate()


def user_and_kernel_seconds(task: Path) -> tuple[float, float]:
    user, kernel = (task / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return int(user) / TICKS, int(kernel) / TICKS


def cpu_seconds(task: Path) -> float:
    return sum(user_and_kernel_seconds(task))


def traffic() -> Json:
    """Of the machine's busiest link and disk, since devices that lie on others count the same bytes again."""
    links = [line.split(":")[1].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "received_bytes": max(int(it[0]) for it in links),
        "sent_bytes": max(int(it[8]) for it in links),
        "written_bytes": max((int(it[9]) * 512 for it in disks), default=0),
        "disk_busy": max((int(it[12]) / 1000 for it in disks), default=0),
    }


def reading(process: Path, data: Path | None) -> Json:
    generators = [task for task in process.glob("task/*") if (task / "comm").read_text() == "generator\n"]
    user, nice, system, _, for_disk, irq, soft_irq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    used = subprocess.run(["du", "-sB1", data], capture_output=True).stdout.split() if data else []
    return {
        "time": time.time(),
        "cpu": cpu_seconds(process),
        "generator_cpu": sum(map(cpu_seconds, generators)),
        "machine_cpu": (user + nice + system + irq + soft_irq) / TICKS,
        "stolen_cpu": stolen / TICKS,
        "kernel_cpu": user_and_kernel_seconds(process)[1],
        "idle_for_disk": for_disk / TICKS,
        "cores": os.cpu_count(),
        **traffic(),
        "machine": os.uname().nodename + Path("/proc/sys/kernel/random/boot_id").read_text()[:8],
        "memory": int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE"),
        "disk": int(used[0]) if used else 0,
    }


def gauge(pid: int, data: Path | None, tier: str, name: str, record: Path) -> None:
    """Returns when the process has ended."""
    process = Path(f"/proc/{pid}")
    while process.exists():
        try:
            append(record / f"gauge-{tier}-{name}.jsonl", reading(process, data))
        except (FileNotFoundError, ProcessLookupError):
            pass  # One of its threads has just ended.
        time.sleep(GAUGE_EVERY)
