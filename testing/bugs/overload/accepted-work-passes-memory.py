#!/usr/bin/env python3
"""Accepted packets must be applied, and take a node past `--memory 256MiB`. Arguments:

`rules`: a file under twenty rules that each count every packet.
`instant`: the same, with one stamp on all its frames.
`shed`: both worker nodes pause for 35 s beside a paced file with `--shed` that opens millions of flows.
`pipe`: they pause while a pipe with `--shed` and no schedule does.
`hoard`: the same with no flood, under a rule that keeps every packet in the store.
`incidents`: 700,000 hosts each reach a listed address.
`lost`: two of three worker nodes stop while all are nearly full.
`control` has one rule, no pause or no list.
"""

import sys
import time
from subprocess import PIPE

from lib.base import CONTROL, D, S, T, main, say, spawn
from lib.frames import frame, pcap
from lib.load_rig import contacts, list_a_threat
from lib.local import N, sig, up

LIMIT_MIB = 256
RULE = """rule r# {
    table sent[addr, int]: counter within window
    on packet {
        sent[client, #].add()
        if sent[client, #].count >= 1000000 { alert client }
    }
}
"""
HOARD = """rule hoard {
    table seen[addr]: set<time, addr, addr> within 1d
    on packet { seen[client].add(time, client, server)  if seen[client].count % 1000000 == 0 { alert client } }
}
"""


def start(nodes, *flags):
    up("--worker-nodes", nodes, *flags, workers=3, memory=f"{LIMIT_MIB}MiB")
    return [] if CONTROL else [name for name in N if "worker" in name]


def ingest(*words, **streams):
    return spawn("ingest", S, "ingest", "--dir", D, "--wait", "-r", *words, **streams)


def count_packets(step):
    with open(T + "/site.seine", "w") as file:
        file.writelines(RULE.replace("#", str(n)) for n in range(1 if CONTROL else 20))
    start(1, "--rules", T + "/site.seine")
    frames = [frame(f"10.1.{n >> 8}.{n & 255}", "10.2.0.1", 1000, 80, 16) for n in range(5000)]
    ingest(pcap(T + "/f.pcap", [(1799064000 + n * step, frames[n % 5000]) for n in range(1_000_000)])).wait(120)


def body():
    if "shed" in sys.argv:
        workers = start(2)
        file = ingest("gen:taps=1,cut,rate=250k,seconds=45,flows=8M,attacks=none", "--shed", "--pace", "realtime")
        time.sleep(2)
        sig("STOP", *workers)
        time.sleep(35)
        sig("CONT", *workers)
        file.wait(120)
    elif "pipe" in sys.argv or "hoard" in sys.argv:
        open(T + "/site.seine", "w").write(HOARD)
        workers = start(2, *["--rules", T + "/site.seine"] * ("hoard" in sys.argv))
        traffic = "rate=20k,seconds=300" if "hoard" in sys.argv else "rate=250k,seconds=45,flows=8M"
        writer = spawn("gen", S, "gen", f"cut,{traffic},attacks=none", "--merged", "-", stdout=PIPE)
        sig("STOP", *workers)
        pipe = ingest("-", "--shed", stdin=writer.stdout)
        writer.wait(120)
        sig("CONT", *workers)
        pipe.wait(120)
    elif "incidents" in sys.argv:
        start(1)
        CONTROL or list_a_threat()
        ingest(contacts(T + "/f.pcap", 700_000, time.time() - 900_000, 10)).wait(240)
    elif "lost" in sys.argv:
        workers = start(3)
        ingest("gen:taps=1,cut,rate=400k,seconds=14,flows=3500k,attacks=none").wait(120)
        sig("STOP", *workers[1:])
        time.sleep(20)
    else:
        count_packets(0 if "instant" in sys.argv else 1e-6)
    sizes = {name: open(f"/proc/{node['pid']}/status").read() for name, node in N.items()}
    peaks = {name: int(text.split("VmHWM:")[1].split()[0]) >> 10 for name, text in sizes.items()}
    say("peaks in MiB:", peaks)
    return max(peaks.values()) > LIMIT_MIB and f"a node passed {LIMIT_MIB} MiB"


main(body)
