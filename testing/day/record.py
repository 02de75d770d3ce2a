"""Records a day from outside: the alerts, the status, and what each process uses."""

import json
import os
import subprocess
import threading
import time
from pathlib import Path

from plan import GROWTH, Day, Json, append, sleep_until

STATUS_EVERY = 2
GAUGE_EVERY = 3
# The last alerts have this long to come.
GRACE = 15


class Operator:
    def __init__(self, program: str, access: Path) -> None:
        self.program, self.access = program, access

    def command(self, verb: str, *more: object) -> list[str]:
        return [self.program, verb, "--dir", str(self.access), *map(str, more)]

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
        subprocess.run(operator.command(verb, *more), check=True, capture_output=True)
        append(record / "growth.jsonl", {"name": verb, "from": began, "until": time.time()})


def watch(operator: Operator, day: Day, record: Path) -> None:
    follow = operator.command("alerts", "--follow", "--provisional", "--stamp")
    with (record / "alerts.log").open("w") as log, subprocess.Popen(follow, stdout=log) as reader:
        threading.Thread(target=grow, args=(operator, day, record), daemon=True).start()
        try:
            while time.time() < day.at(1) + GRACE:
                if status := operator.status():
                    append(record / "status.jsonl", {"time": time.time(), **status})
                time.sleep(STATUS_EVERY)
        finally:
            reader.terminate()


def cpu_seconds(task: Path) -> float:
    user, system = (task / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def reading(process: Path, data: Path | None) -> Json:
    generators = [task for task in process.glob("task/*") if (task / "comm").read_text() == "generator\n"]
    user, nice, system, _, _, irq, soft_irq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    used = subprocess.run(["du", "-sB1", data], capture_output=True).stdout.split() if data else []
    return {
        "time": time.time(),
        "cpu": cpu_seconds(process),
        "generator_cpu": sum(map(cpu_seconds, generators)),
        "machine_cpu": (user + nice + system + irq + soft_irq) / os.sysconf("SC_CLK_TCK"),
        "stolen_cpu": stolen / os.sysconf("SC_CLK_TCK"),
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
