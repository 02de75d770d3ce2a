"""A cluster of processes in namespaces of its own, each of which can be held to a share of a core."""

import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]

HERE = Path(__file__).parent
# What being stopped and continued costs each thread, in cores.
SIGNALS = 0.001
# The firewall tells the ingress that is cut off by its group.
CUT_GROUP = 7000
CUT_RULES = f"""
add table inet cut
add chain inet cut out {{ type filter hook output priority 0; }}
add chain inet cut in {{ type filter hook input priority 0; }}
add rule inet cut out meta skgid {CUT_GROUP} ct mark set 1
"""


def enter_namespaces() -> None:
    """Starts this script again as their first process, so that all others end with it."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "-npf", "--kill-child", "--mount-proc", sys.executable, "-uB", *sys.argv])


def run(*command: object, text: str | None = None) -> str:
    return subprocess.run([*map(str, command)], input=text, stdout=subprocess.PIPE, text=True, check=True).stdout


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Rig:
    def __init__(self, program: str, folder: Path) -> None:
        self.program, self.folder, self.cluster = program, folder, folder / "cluster"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.commands: dict[str, tuple[list[str], int | None]] = {}
        self.quotas: dict[str, float] = {}
        run("ip", "link", "set", "lo", "up")
        run("mount", "-t", "tmpfs", "-o", "size=12g", "data", folder)
        Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
        run("nft", "-f", "-", text=CUT_RULES)
        self.throttler = subprocess.Popen([self.build("throttle")], stdin=subprocess.PIPE, text=True, bufsize=1)

    def build(self, name: str) -> Path:
        run("gcc", "-O2", "-pthread", "-o", self.folder / name, HERE / f"{name}.c")
        return self.folder / name

    def spawn(self, name: str, *command: object, group: int | None = None) -> None:
        words = [*map(str, command)]
        self.commands[name] = words, group
        with (self.folder / f"{name}.out").open("a") as out, (self.folder / f"{name}.err").open("a") as err:
            self.processes[name] = subprocess.Popen(words, stdout=out, stderr=err, group=group)

    def restart(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()
        words, group = self.commands[name]
        self.spawn(name, *words, group=group)
        # Once its threads are there.
        threading.Timer(0.7, self.throttle, (name, self.quotas.get(name, 0))).start()

    def found(self, keepers: int, nodes: int, shards: int) -> None:
        addresses = [f"--keeper=k{nth}=127.0.0.1:{7000 + nth}" for nth in range(keepers)]
        run(self.program, "init", "--dir", self.cluster, *addresses, "--shards", shards)
        node = [self.program, "node", "--http", "127.0.0.1:0", "--memory", "8GiB", "--dir"]
        for name in (f"k{nth}" for nth in range(keepers)):
            self.spawn(name, *node, self.cluster / "access" / name, "--data", self.folder / "data" / name)
        for name in (f"w{nth}" for nth in range(nodes)):
            self.spawn(name, *node, self.cluster / "access/worker", "--name", name, "--workers", 1)
        run(self.program, "keepers", "found", "--dir", self.cluster)
        deadline = time.time() + 120
        while not ((status := self.status()).get("settled") and status["workers"] == nodes):
            assert time.time() < deadline, "the cluster never settled"
            time.sleep(0.3)
        self.spawn("reader", self.program, "alerts", "--dir", self.cluster, "--follow", "--stamp")

    def status(self) -> Json:
        """Empty while the cluster has no leader."""
        done = subprocess.run([self.program, "status", "--dir", self.cluster, "--json"], capture_output=True)
        status: Json = json.loads(done.stdout or "{}")
        return status if "packets" in status else {}

    def tier(self, letter: str) -> list[str]:
        return [name for name in self.processes if name[0] == letter and name[1:].isdigit()]

    def cpu_seconds(self, name: str) -> float:
        try:
            return time.clock_gettime(~self.processes[name].pid << 3 | 2)
        except OSError:
            return 0

    def throttle(self, name: str, cores: float) -> None:
        """0 lets it go, and -1 freezes it."""
        pid = self.processes[name].pid
        if cores >= 0:
            self.quotas[name] = cores
        if cores > 0:
            cores += SIGNALS * len(os.listdir(f"/proc/{pid}/task"))
        print(pid, cores, file=self.throttler.stdin)

    def cut(self, seconds: float) -> None:
        run("nft", "add rule inet cut in ct mark 1 drop")
        time.sleep(seconds)
        run("nft", "flush chain inet cut in")
