"""A cluster driven as its operator would, and the record of what came back."""

import contextlib
import json
import os
import shutil
import signal
import struct
import subprocess as sp
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from wire import Wires

HERE = Path(__file__).parent
ONE_WAY = "east:east out:ret"
WITHOUT_EBPF = ["setpriv", "--bounding-set", "-bpf,-sys_admin"]


class Setup(NamedTuple):
    binary: str
    release: str  # The earlier binary that a case upgrades from.
    variant: str
    seed: int
    age: int

    @property
    def on_socket(self) -> bool:
        return self.variant == "socket"

    @property
    def waits_for_taps(self) -> bool:
        return self.variant != "leaving"


class Rig:
    def __init__(self, setup: Setup) -> None:
        self.setup, self.binary, self.seed, self.seine = setup, setup.binary, setup.seed, os.path.abspath("seine")
        self.procs: dict[str, sp.Popen[bytes]] = {}
        self.commands: dict[str, list[str]] = {}
        self.faults: list[dict[str, Any]] = []
        self.polls: list[dict[str, Any]] = []
        self.seen: list[tuple[float, Any]] = []
        self.notes: list[str] = []
        self.must_lose: dict[str, int] = {}  # The frames that each tap must lack, by the sender's count.
        self.forged: dict[str, int] = {}  # The frames of each tap's flood, which may be refused.
        self.threats: list[str] = []  # The list that the reference gets.
        self.memory_mib = dict(keeper=2048, worker=1024)
        self.mirror_lags: list[tuple[float, float]] = []  # From when, and how late, frames reach the only ingress.
        self.has_spools = setup.variant != "0.1.0"  # 0.1.0 has neither a spool nor --ring.
        self.mirror_gave_no_sign = False  # Its capture is then all that anybody can go by.
        self.poll_every, self.stamps_fall_behind = 1.0, False
        self.shifted, self.reference, self.polling, self.skews = False, setup.binary, True, set[str]()

    def install(self, binary: str) -> None:
        os.link(binary, "seine.new") if os.stat(binary).st_dev == os.stat(".").st_dev else shutil.copy(
            binary, "seine.new"
        )
        os.rename("seine.new", "seine")

    def cli(self, *args: object, timeout: float = 60) -> sp.CompletedProcess[str]:
        return sp.run([self.seine, *map(str, args), "--dir", "c"], capture_output=True, text=True, timeout=timeout)

    def must(self, *args: object) -> None:
        done = self.cli(*args)
        assert done.returncode == 0, (args, done.stderr)

    def status(self) -> Any:
        return json.loads(self.cli("status", "--json").stdout or "{}")

    def gid(self, name: str) -> int:
        return 7000 + list(self.commands).index(name)

    def start(self, *names: str) -> None:
        for name in names:
            env = {
                **os.environ,
                **(
                    {"LD_PRELOAD": os.path.abspath("skew.so"), "SKEW_FILE": os.path.abspath(name + ".skew")}
                    if name in self.skews
                    else {}
                ),
            }
            log = open(name + ".log", "a")
            self.procs[name] = sp.Popen(
                [*(WITHOUT_EBPF if self.setup.on_socket else []), self.seine, *self.commands[name]],
                stdout=log,
                stderr=log,
                group=self.gid(name),
                env=env,
            )

    def skew(self, name: str, seconds: float) -> None:
        """Only this process sees the wrong clock."""
        if not self.skews:
            sp.run(["gcc", "-O2", "-shared", "-fPIC", "-o", "skew.so", HERE / "wrong_clock.c", "-lpthread"], check=True)
        with open(name + ".skew", "r+b" if name in self.skews else "wb") as file:
            file.write(struct.pack("<q", int(seconds * 1e9)) + (b"" if name in self.skews else bytes(8)))
        self.skews.add(name)
        self.shifted = True

    def signal(self, kind: str, *names: str) -> None:
        for name in names:
            self.procs[name].send_signal(getattr(signal, "SIG" + kind))
        if kind == "KILL":
            for name in names:
                self.procs[name].wait()

    def worker(self, name: str) -> None:
        self.commands[name] = (
            f"node --dir c/access/worker --name {name} --workers 2 --memory {self.memory_mib['worker']}MiB --http 127.0.0.1:0".split()
        )
        self.start(name)

    def ingest(self, name: str, tap: str, flags: str = "", wire: str = "", spool: str = "") -> None:
        flags += "" if "--ring" in flags or not self.has_spools else " --ring 96MiB"
        flags += "" if not self.has_spools else f" --spool-dir {spool or 'spool-' + (wire or tap)}"
        self.commands[name] = (
            f"ingest --dir c/access/ingress -i {tap}={wire or tap} --receipt {name}.receipt {flags}".split()
        )
        self.start(name)

    def up(
        self,
        paths: str = "east:east west:west",
        keepers: int = 3,
        workers: int = 2,
        copies: dict[str, tuple[str, float]] | None = None,
        flags: dict[str, str] | None = None,
        real: bool = True,
        **traffic: Any,
    ) -> None:
        sp.run(
            "ip link set lo up; nft add table inet cut; nft 'add chain inet cut out { type filter hook output priority 0; }'",
            shell=True,
            check=True,
        )
        self.reference = self.setup.release or self.binary
        self.install(self.reference)
        self.keepers = [f"k{k}" for k in range(1, keepers + 1)]
        self.must(
            "init",
            "--shards",
            64,
            "--replicas",
            keepers,
            "--rules",
            HERE / "tally.seine",
            *([] if self.setup.waits_for_taps else ["--tune", "leave_source_after_ms=13000"]),
            *[w for k in self.keepers for w in ("--keeper", f"{k}=127.0.0.1:740{k[1]}")],
        )
        for k in self.keepers:
            self.commands[k] = (
                f"node --dir c/access/{k} --data data-{k} --memory {self.memory_mib['keeper']}MiB --http 127.0.0.1:0".split()
            )
        self.start(*self.keepers)
        for w in range(workers):
            self.worker(f"w{w + 1}")
        if "keepers found" in self.cli("keepers", "--help").stdout:  # Those of an earlier release do it by themselves.
            self.must("keepers", "found")
        self.watch(paths, copies, flags, real, **traffic)

    def watch(
        self,
        paths: str,
        copies: dict[str, tuple[str, float]] | None = None,
        flags: dict[str, str] | None = None,
        real: bool = True,
        **traffic: Any,
    ) -> None:
        """Starts the taps, the reader and the traffic, for the cluster in the folder `c`."""
        self.wires = Wires([(p.split(":")[0], p.split(":")[1]) for p in paths.split()], copies or {}, self.seed)
        vars(self.wires).update(traffic)
        self.must("keepers", "wait")
        for tap in self.wires.taps:
            self.ingest(tap, tap, (flags or {}).get(tap, ""))
        while len((s := self.status()).get("sources", [])) < len(self.wires.taps) or not s["settled"]:
            time.sleep(0.3)
        if not self.setup.release:
            self.check_capture()
        self.follow()
        threading.Thread(target=self.poll, daemon=True).start()
        time.sleep(1)
        self.wires.start(real)
        time.sleep(4)

    def check_capture(self) -> None:
        for tap in self.wires.taps:
            has_program = "anon_inode:bpf-map" in Path(f"/proc/{self.procs[tap].pid}/maps").read_text()
            if has_program == self.setup.on_socket:
                self.notes.append(f"harness: {tap} captures {'with' if has_program else 'without'} eBPF")

    def must_have_lost(self, tap: str, *counters: str) -> None:
        """A case about a loss proves nothing if the loss did not happen."""
        source = next(s for s in self.status()["sources"] if s["name"] == tap)
        if not any(source[c] for c in counters):
            self.notes.append(f"harness: {tap} has no {' or '.join(counters)}")

    def follow(self) -> None:
        earlier = [at for at, _ in self.seen]
        self.seen = []
        seen = self.seen  # A new reader prints the whole log again.
        self.reader = reader = sp.Popen(
            [self.seine, "alerts", "--dir", "c", "--follow"], stdout=sp.PIPE, stderr=open("follow.log", "a")
        )

        def read() -> None:
            for line in reader.stdout or []:
                seen.append((earlier[len(seen)] if len(seen) < len(earlier) else time.time(), json.loads(line)))

        threading.Thread(target=read, daemon=True).start()

    def follow_provisional(self) -> list[tuple[float, Any]]:
        """Returns a list that grows by each record, with its time."""
        told: list[tuple[float, Any]] = []
        command = [self.seine, *"alerts --dir c --follow --provisional".split()]
        reader = sp.Popen(command, stdout=sp.PIPE, stderr=open("provisional.log", "a"))

        def read() -> None:
            for line in reader.stdout or []:
                told.append((time.time(), json.loads(line)))

        threading.Thread(target=read, daemon=True).start()
        return told

    def poll(self) -> None:
        while self.polling:
            asked, s = time.time(), self.status()
            self.polls.append(
                dict(
                    asked=asked,
                    at=time.time(),
                    load=os.getloadavg()[0],
                    keeping_up=s.get("keeping_up", False),
                    kinds=[p["kind"] for p in s.get("named_problems", [])],
                    problems=s.get("problems", ["no answer"]),
                    packets=s.get("packets"),
                )
            )
            time.sleep(self.poll_every)

    def leader(self, group: str) -> str:
        while not (
            name := next((g["leader"] for g in self.status().get("groups", []) if g["name"].startswith(group)), None)
        ):
            time.sleep(0.3)
        return str(name)

    @contextlib.contextmanager
    def fault(
        self, name: str, outage: bool = False, loses: str = "", rest: float = 5, shows: bool = False
    ) -> Iterator[None]:
        """`loses` names the taps that the manual lets lose frames. `shows` says that the status must list a problem."""
        fault = dict(name=name, start=time.time(), outage=outage, loses=loses.split(), shows=shows)
        print(time.time(), name, flush=True)
        yield
        self.faults.append({**fault, "end": time.time()})
        time.sleep(rest)

    def pause(self, seconds: float, *names: str) -> None:
        self.signal("STOP", *names)
        time.sleep(seconds)
        self.signal("CONT", *names)

    def crash(self, seconds: float, *names: str) -> None:
        self.signal("KILL", *names)
        time.sleep(seconds)
        self.start(*names)

    def cut(self, seconds: float, *names: str) -> None:
        for name in names:
            sp.run(f"nft add rule inet cut out meta skgid {self.gid(name)} drop", shell=True, check=True)
            if name in self.keepers:
                sp.run(f"nft add rule inet cut out tcp dport 740{name[1]} drop", shell=True, check=True)
        time.sleep(seconds)
        sp.run("nft flush chain inet cut out", shell=True, check=True)

    def upgrade(self, *reloaded: str, rest: float) -> None:
        with self.fault("upgrade", outage=True, rest=rest):
            self.install(self.binary)
            self.signal("HUP", *reloaded)
            time.sleep(2)
            self.must("drain", "--with", self.setup.release)
            self.crash(0, *self.keepers)
            self.must("keepers", "wait")

    def save(self, keeper: str) -> None:
        self.signal("STOP", keeper)
        time.sleep(0.1)
        sp.run(f"rm -rf old-{keeper}; cp -a data-{keeper} old-{keeper}", shell=True, check=True)
        self.signal("CONT", keeper)

    def damage(self, keeper: str, how: str) -> None:
        self.signal("KILL", keeper)
        if how == "flip":
            for log in Path(f"data-{keeper}").glob("*/*.log"):
                with open(log, "r+b") as file:
                    file.seek(150)
                    byte = file.read(1) or b"\0"
                    file.seek(150)
                    file.write(bytes([byte[0] ^ 4]))
        else:
            shutil.rmtree(f"data-{keeper}")
        if how == "old":
            os.rename(f"old-{keeper}", f"data-{keeper}")

    def finish(self) -> dict[str, Any]:
        wires = self.wires
        time.sleep(3)
        wires.read_out(wires.taps[0])
        ended = time.time()
        while time.time() < ended + 40:
            time.sleep(2)
            status = self.status()
            if status.get("saved_ns", 0) > (ended + 3) * 1e9 and len(self.seen) >= status["alerts"]:
                break
        self.polling = False
        for name in (n for n in self.skews if self.commands[n][0] == "ingest"):
            if not struct.unpack("<qq", Path(name + ".skew").read_bytes())[1]:
                self.notes.append(f"harness: the stamps of {name} were not shifted")
        for dump in wires.dumps:
            dump.send_signal(signal.SIGINT)
            dump.wait()
        for tap in wires.taps:
            assert f"\n{wires.sent[tap]} packets captured" in Path(f"dump-{tap}.log").read_text(), (
                "the witness lost frames"
            )
        sources = [w for t in wires.taps for w in ("-r", f"{t}={t}.pcap")]
        if self.threats:
            Path("threats.txt").write_text("\n".join(self.threats))
            sources += ["--list", "threats=threats.txt"]
        reference = sp.run(
            [self.reference, "detect", "--rules", str(HERE / "tally.seine"), *sources], capture_output=True, text=True
        ).stdout

        def lines(text: str) -> list[Any]:
            return [json.loads(line) for line in text.splitlines()]

        return dict(
            sent=wires.sent,
            unmirrored=wires.unmirrored,
            blocks=wires.blocks,
            scanners=wires.scanners,
            faults=self.faults,
            polls=self.polls,
            seen=self.seen,
            status=status,
            notes=self.notes,
            must_lose=self.must_lose,
            forged=self.forged,
            mirror_gave_no_sign=self.mirror_gave_no_sign,
            mirror_lags=self.mirror_lags,
            stamps_fall_behind=self.stamps_fall_behind,
            saved=lines(self.cli("alerts").stdout),
            reference=lines(reference),
            shifted=self.shifted or self.reference != self.binary,
            panics=[p.name for p in Path().glob("*.log") if "panicked" in p.read_text(errors="replace")],
        )
