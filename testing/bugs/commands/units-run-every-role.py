#!/usr/bin/env python3
"""A keeper, a worker node, a live ingress and a forwarder run for 70 s, each as an unprivileged user under its unit's
system call filter and capabilities. The ingress is reloaded on the way. A scan at the end must reach eve.json.

The control has no filter."""

import shutil
import signal
import socket
import struct
import subprocess
import time

from lib.base import S as SEINE
from lib.field import main, parse, run
from lib.units import as_its_user, confinement


def scan(client):
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
        wire.bind(("mirror", 0))
        for host in range(1, 41):
            ip = (
                struct.pack(">BBHHHBBH", 0x45, 0, 40, 0, 0, 64, 6, 0)
                + socket.inet_aton(client)
                + bytes([192, 0, 2, host])
            )
            tcp = struct.pack(">HHIIBBHHH", 40000 + host, 22, 1, 0, 0x50, 2, 1000, 0, 0)
            wire.send(b"\2\0\0\0\0\1\2\0\0\0\0\2\x08\0" + ip + tcp)


def is_faulty(folder):
    run("ip", "link", "add", "tap", "type", "veth", "peer", "name", "mirror")
    for end in ("tap", "mirror"):
        run("ip", "link", "set", end, "addrgenmode", "none")
        run("ip", "link", "set", end, "up")
    program, access = shutil.copy(shutil.which(SEINE), folder), folder + "/c/access"
    run(program, "init", "--dir", folder + "/c", "--keeper=k=127.0.0.1:7400", "--shards=16")
    run("chown", "-R", "65534:65534", folder)
    roles = {
        "keeper": f"node --dir {access}/k --data {folder}/data --memory 512MiB",
        "worker": f"node --dir {access}/worker --workers 2 --memory 512MiB",
        "ingest": f"ingest --dir {access}/ingress --spool-dir {folder}/spool -i tap --ring 16MiB",
        "forward": f"forward --dir {access}/reader --to {folder}/eve.json",
    }
    running = {}
    try:
        for role, line in roles.items():
            argv = [*as_its_user(role), program, *line.split()]
            running[role] = subprocess.Popen(argv, preexec_fn=confinement(role), process_group=0, cwd=folder)
        run(program, "keepers", "found", "--dir", folder + "/c")
        time.sleep(5)
        running["ingest"].send_signal(signal.SIGHUP)
        reloaded = running["ingest"].wait(30)
        time.sleep(65)
        scan("198.51.100.7")
        deadline = time.time() + 30
        while not (alerts := parse(open(folder + "/eve.json").read())) and time.time() < deadline:
            time.sleep(0.2)
        ends = {role: running[role].poll() for role in ("keeper", "worker", "forward")}
    finally:
        for process in running.values():
            run("kill", "-KILL", "--", f"-{process.pid}", ok=None)
            process.wait()
    print(f"the reloaded ingress exited with {reloaded}, the others with {ends}; alerts: {alerts}")
    return (
        reloaded != 0 or set(ends.values()) != {None} or [it[:2] for it in alerts] != [("address_scan", "198.51.100.7")]
    )


main(is_faulty)
