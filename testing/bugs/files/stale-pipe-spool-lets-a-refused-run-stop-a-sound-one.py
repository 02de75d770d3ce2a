#!/usr/bin/env python3
"""A pipe's ingest is killed in an outage, and the same capture is resumed from its file, which leaves the pipe's spool lying.
While that run reads, another pipe is given under the source's name by mistake. It is refused, but it also ends the sound run.

control: the stale spool files are deleted first."""

import glob
import os
import subprocess as sp
import time

from lib.base import CONTROL, D, S, log, main, spawn
from lib.clients import T0, pcap, scan, until, up
from lib.frames import HEADER, records
from lib.local import N, sig, start, status


def piped(name):
    return spawn(name, S, "ingest", "--dir", D, "-r", "west=-", stdin=sp.PIPE, bufsize=0)


def body():
    up()
    frames = [it for nth in range(12) for it in scan(T0 + nth, nth)]
    pipe = piped("pipe")
    pipe.stdin.write(HEADER + records(frames[:30]))
    assert until(lambda: status()["packets"]["accepted"] >= 30)
    keepers = [name for name in N if "keeper" in name]
    sig("KILL", *keepers)
    pipe.stdin.write(records(frames[30:60]))
    time.sleep(1.5)
    pipe.kill()
    start(*keepers)
    sound = spawn("sound", S, "ingest", "--dir", D, "-r", "west=" + pcap("all.pcap", frames), "--pace", "realtime")
    assert until(lambda: status().get("packets", {}).get("accepted", 0) >= 120)
    for path in glob.glob(D + "/data/spool/all.pipes/*") if CONTROL else []:
        os.remove(path)
    wrong = piped("wrong")
    wrong.communicate(HEADER + records(scan(T0 + 30, 50)), 30)
    assert wrong.returncode == 1
    return sound.wait(40) and f"the sound run exits with {sound.returncode}: {log('sound')[-130:]}"


main(body)
