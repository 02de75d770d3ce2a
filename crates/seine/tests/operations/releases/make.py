#!/usr/bin/env python3
"""Saves a new release's samples. As root: unshare --net --pid --fork --mount-proc ./make.py SEINE vN"""

import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SEINE, OUT = (Path(word).resolve() for word in sys.argv[1:])
SETS = "--set password_guessing.threshold=2 --set guess_succeeded.threshold=2"
SHAPE = (
    "--shards 8 --journals 1 --partitions 2 --workers 2"
    " --tune checkpoint_after_ms=5000 --tune snapshot_after_bytes=50000"
)
TAPS = {"east": 3, "west": 2, "north": 2}
# Every attack of the captures is under way from here until 5 s later.
START = 1_799_147_795
PCAP_HEAD = 24


def run(line, codes=(0,)):
    done = subprocess.run(line, shell=True, stdout=subprocess.PIPE, text=True)
    assert done.returncode in codes, line
    return done.stdout


def seine(line, codes=(0,)):
    return run(f"{SEINE} {line} --dir cluster", codes)


def records(name):
    """Each frame's time in seconds, and its record."""
    data, at = Path(f"captures/{name}.pcap").read_bytes(), PCAP_HEAD
    unit = 1e9 if data[:2] == b"\x4d\x3c" else 1e6
    while at < len(data):
        seconds, part, length = struct.unpack_from("<III", data, at)
        yield seconds + part / unit, data[at : at + 16 + length]
        at += 16 + length


def ingest_until(second):
    """Each tap's files grow up to this time. At 5 s, those of `east` and `north` are whole."""
    for tap in TAPS:
        os.makedirs(tap, exist_ok=True)
        for name in [f"{tap}-1", f"{tap}-2"]:
            held = b"".join(record for at, record in records(name) if at < START + second)
            if held:
                whole = Path(f"captures/{name}.pcap").read_bytes()
                Path(f"{tap}/{name}.pcap").write_bytes(whole[: PCAP_HEAD + len(held)])
    seine("ingest --more " + " ".join(f"-r {tap}" for tap in TAPS), (0, 3))


def expect(flags):
    Path("expected.jsonl").write_text(run(f"{SEINE} detect {SETS} {flags}", (0, 3)))


def expect_all_files(flags):
    for tap, files in TAPS.items():
        for number in range(1, files + 1):
            shutil.copy(f"captures/{tap}-{number}.pcap", tap)
    expect(flags + "".join(f" -r {tap}" for tap in TAPS))


def note_saved_alerts():
    time.sleep(7)  # A round of checkpoints
    Path("saved.jsonl").write_text(seine("alerts"))


def signal_nodes(pattern, number):
    for file in Path("cluster/run").glob(f"{pattern}.pid"):
        os.kill(int(file.read_text().split()[0]), number)


def kill_cluster():
    signal_nodes("*-*", signal.SIGSTOP)
    signal_nodes("*-*", signal.SIGKILL)
    time.sleep(0.2)


def pack(name, files="cluster saved.jsonl expected.jsonl"):
    run(f"tar --exclude logs --exclude '*.removed-*' -caf {OUT}/{name}.tar.zst {files}")


def stopped():
    seine(f"up {SHAPE} {SETS} --keepers 1 --zones vlan")
    Path("threats.txt").write_text("172.17.7.1\nbad.example\n")
    seine("lists load threats threats.txt")
    seine("silence add --client 192.0.2.222 --for 3650d --why sample")
    ingest_until(1)
    seine("keepers add")
    seine("keepers remove keeper-1")
    seine("reshape --partitions 3")
    ingest_until(3)
    note_saved_alerts()
    seine(f"incidents handle {json.loads(seine('incidents --json'))[0]['id']}")
    seine("backup --to backup")
    for command in "incidents", "silence list", "lists show":
        Path(f"{command.replace(' ', '-')}.json").write_text(seine(f"{command} --json"))
    pack("backup", "backup saved.jsonl *.json")
    ingest_until(5)
    seine("down")
    expect_all_files("--zones vlan --list threats=threats.txt")
    pack("stopped")


def killed():
    seine(f"up {SHAPE} {SETS} --keepers 1 --rules captures/mine.seine")
    ingest_until(2)
    note_saved_alerts()
    signal_nodes("worker-*", signal.SIGSTOP)
    ingest_until(5)
    kill_cluster()
    expect_all_files("--rules captures/mine.seine")
    pack("killed")


def spooled():
    run("sysctl -w net.ipv6.conf.default.disable_ipv6=1")
    run("ip link add idle up type veth peer name dead && ip link set dead up")
    seine(f"up {SHAPE} {SETS} --keepers 1")
    ingress = subprocess.Popen([SEINE, *"ingest -i idle --ring 16MiB --dir cluster".split()])
    tcpdump = "tcpdump -i idle -Z root -B 65536 --time-stamp-precision nano -w idle.pcap"
    tcpdump = subprocess.Popen(tcpdump.split())
    time.sleep(6)
    names = ["east-2", "east-3", "west-2", "north-1", "north-2"]
    frames = sorted((it for name in names for it in records(name)), key=lambda it: it[0])
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
        wire.bind(("dead", 0))
        shift, is_up = time.time() - frames[0][0], True
        for at, record in frames:
            time.sleep(max(0, at + shift - time.time()))
            if is_up and at > START + 3:
                Path("saved.jsonl").write_text(seine("alerts"))
                kill_cluster()
                is_up = False
            wire.send(record[16:])
    time.sleep(8)
    ingress.kill()
    tcpdump.terminate()
    ingress.wait(), tcpdump.wait()
    expect("-r idle.pcap")
    pack("spooled")
    print(f"The tap had {len(frames)} frames.")


run("ip link set lo up")
OUT.mkdir()
for make in stopped, killed, spooled:
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        for release in "v1", "v2":
            run(f"tar -I zstd -xf {OUT.parent}/{release}/captures.tar.zst")
        try:
            make()
        finally:
            seine("down")
