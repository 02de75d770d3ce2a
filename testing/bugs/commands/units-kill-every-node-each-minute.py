#!/usr/bin/env python3
"""Under the `SystemCallFilter=` of the shipped systemd units, every keeper and worker node is killed by SIGSYS 60 s after its start.

They call mincore(2), which systemd has left out of `@system-service` since version 241. This script starts three keepers and a worker node
with the filter of their units, which it expands with `systemd-analyze syscall-filter` and loads with libseccomp, as systemd does.
$UNITS is the folder of the units, by default the project's. The control has no filter.
"""

import signal
import subprocess
import time

from lib.base import S as SEINE
from lib.field import main, run
from lib.units import confinement


def is_faulty(folder):
    keepers, nodes, ends = ["k1", "k2", "k3"], {}, {}
    run(
        SEINE,
        "init",
        "--dir",
        folder + "/c",
        *(f"--keeper={name}=127.0.0.1:{7400 + nth}" for nth, name in enumerate(keepers)),
    )
    confine, began = {role: confinement(role) for role in ["keeper", "worker"]}, time.time()
    try:
        for name in [*keepers, "worker"]:
            role, flags = ("keeper", ["--data", f"{folder}/{name}"]) if name in keepers else ("worker", [])
            argv = [SEINE, "node", "--dir", f"{folder}/c/access/{name}", "--memory", "512MiB", *flags]
            nodes[name] = subprocess.Popen(argv, stderr=subprocess.DEVNULL, preexec_fn=confine[role])
        run(SEINE, "keepers", "found", "--dir", folder + "/c")
        run(SEINE, "ingest", "--dir", folder + "/c", "-r", "gen:seed=1,rate=5k,seconds=5", "--wait")
        print(
            f"after {time.time() - began:.0f} s the cluster has {len(run(SEINE, 'alerts', '--dir', folder + '/c').stdout.splitlines())} alerts"
        )
        while time.time() - began < 70 and len(ends) < len(nodes):
            time.sleep(0.1)
            for name in (name for name, node in nodes.items() if node.poll() is not None and name not in ends):
                ends[name] = nodes[name].returncode
                print(
                    f"{name} ended after {time.time() - began:.1f} s:",
                    signal.Signals(-ends[name]).name if ends[name] < 0 else ends[name],
                )
    finally:
        for node in nodes.values():
            node.kill(), node.wait()
    return bool(ends)


main(is_faulty)
