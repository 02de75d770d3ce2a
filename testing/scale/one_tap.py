#!/usr/bin/env python3
"""How fast one tap can be. README.md beside this says what is measured."""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from rig import HERE, Json, enter_namespaces, run

RING_MIB = 4000
# Faster than any reader, so that it takes all its threads.
DRAIN_STAMPS_PER_S = 100e6


def cores(text: str) -> list[int]:
    spans = ([*map(int, span.split("-"))] for span in text.split(","))
    return [core for span in spans for core in range(span[0], span[-1] + 1)]


def cpu_seconds(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)


class Tap:
    """A cluster, and its ingress on one end of a veth pair."""

    def __init__(self, options: argparse.Namespace, program: str, folder: Path) -> None:
        self.options, self.program, self.folder = options, program, folder
        self.cluster, self.offered = Path(tempfile.mkdtemp(dir=folder)) / "cluster", 0
        run(program, "up", "--dir", self.cluster, "--workers", options.workers)
        own = ["taskset", "-c", ",".join(map(str, options.ingress_cores))]
        command = [*own, program, "ingest", "--dir", str(self.cluster), "--ring", f"{options.ring}MiB", "-i", "tap"]
        self.ingress = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        # The ring grows to its size.
        time.sleep(3 + options.ring / 500)

    def packets(self) -> Json:
        status = json.loads(run(self.program, "status", "--dir", self.cluster, "--json"))
        return {**status["packets"], "journal_bytes": status["journal_bytes"]}

    def nodes(self) -> list[int]:
        own = [path for path in Path("/proc").glob("[0-9]*/cmdline") if b"\0node\0" in path.read_bytes()]
        return [int(path.parent.name) for path in own]

    def send(self, frames: int, rate: float, is_stamped: bool) -> tuple[int, float]:
        """Gives how many were sent, and in how many seconds."""
        what = self.options.capture, self.offered, frames, rate, int(is_stamped)
        sent, seconds = run(self.folder / "replay", "out", *what, *self.options.sender_cores).split()
        self.offered += frames
        return int(sent), float(seconds)

    def account(self, before: Json, sent: int) -> tuple[bool, str]:
        """Whether the journal gets all the frames."""
        deadline = time.time() + 30
        while (accepted := (now := self.packets())["accepted"] - before["accepted"]) < sent and time.time() < deadline:
            time.sleep(0.5)
        size = (now["journal_bytes"] - before["journal_bytes"]) / max(accepted, 1)
        drops = now["kernel_drops"] - before["kernel_drops"]
        return accepted == sent, f"{accepted:,} of {sent:,} accepted, {drops:,} dropped, {size:.1f} journal bytes each"

    def drain(self) -> tuple[bool, str]:
        before, pid = self.packets(), self.ingress.pid
        self.ingress.send_signal(signal.SIGSTOP)
        sent, _ = self.send(self.options.frames, DRAIN_STAMPS_PER_S, True)
        with stopped(self.nodes()):
            readings = [(time.time(), cpu_seconds(pid))]
            self.ingress.send_signal(signal.SIGCONT)
            # Until it has been nearly idle for 50 ms
            while len(readings) < 26 or readings[-1][1] - readings[-26][1] > 0.01:
                time.sleep(0.002)
                readings.append((time.time(), cpu_seconds(pid)))
        (began, first), used = readings[0], readings[-1][1] - readings[0][1]
        took = next(at for at, cpu in readings if cpu - first >= 0.99 * used) - began
        holds, counts = self.account(before, sent)
        return holds, f"{sent / took / 1e6:.1f} Mpps, {used / sent * 1e9:.0f} ns of CPU each; {counts}"

    def sustain(self) -> tuple[bool, str]:
        before, pids = self.packets(), [self.ingress.pid, *self.nodes()]
        first = [*map(cpu_seconds, pids)]
        sent, seconds = self.send(int(self.options.rate * self.options.seconds), self.options.rate, False)
        ingress, *nodes = ((cpu_seconds(pid) - cpu) / sent * 1e9 for pid, cpu in zip(pids, first, strict=True))
        holds, counts = self.account(before, sent)
        costs = f"{ingress:.0f} ns at ingress, {sum(nodes):.0f} on nodes"
        return holds, f"{sent / seconds / 1e6:.2f} Mpps for {seconds:.0f} s, {costs}; {counts}"

    def close(self) -> None:
        self.ingress.terminate()
        self.ingress.wait()
        run(self.program, "down", "--dir", self.cluster)
        run("rm", "-r", self.cluster.parent)


@contextmanager
def stopped(pids: list[int]) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    yield
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def main() -> int:
    count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["drain", "sustain"])
    parser.add_argument("capture", help="a pcap of Ethernet frames, such as one from `seine gen --merged`")
    parser.add_argument("--program", action="append", help="give several to compare them")
    parser.add_argument("--ingress-cores", type=cores, default=sorted(os.sched_getaffinity(0)))
    parser.add_argument("--sender-cores", type=cores, default=sorted(os.sched_getaffinity(0))[: count // 2])
    parser.add_argument("--workers", type=int, default=max(2, count // 2))
    parser.add_argument("--ring", type=int, default=RING_MIB, help="in MiB")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--frames", type=int, default=4_000_000, help="for each drain; they must fit the ring")
    parser.add_argument("--rate", type=float, default=15e6)
    parser.add_argument("--seconds", type=float, default=60)
    options = parser.parse_args()
    enter_namespaces()
    Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
    run("ip", "link", "add", "tap", "mtu", 9000, "type", "veth", "peer", "name", "out", "mtu", 9000)
    for interface in "lo", "tap", "out":
        run("ip", "link", "set", interface, "up")
    all_hold = True
    with tempfile.TemporaryDirectory(dir=".") as name:
        folder = Path(name).absolute()
        run("gcc", "-O2", "-pthread", "-o", folder / "replay", HERE / "replay.c")
        for program in options.program or [str(HERE / "../../target/release/seine")]:
            tap = Tap(options, program, folder)
            for _ in range(options.rounds):
                holds, line = tap.drain() if options.measure == "drain" else tap.sustain()
                print(f"{program}: {line}")
                all_hold &= holds
            tap.close()
    return int(not all_hold)


if __name__ == "__main__":
    sys.exit(main())
