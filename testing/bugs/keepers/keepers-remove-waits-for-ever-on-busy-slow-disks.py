#!/usr/bin/env python3
"""`keepers remove` must end although the keepers that stay have slow disks.

Their syncs take 600 ms, and a little traffic flows. Each sync makes them look unsteady to the leaving leader, so it never hands over, though they can
lead. With `control` the leaving keeper is killed first, and the same command ends."""

from lib.base import CONTROL, D, P, S, main, must, say, spawn, until
from lib.core import cli, faulty_disk, nodes, sig, status, up
from lib.local import N, start


def body():
    up("--workers", 2)
    must(cli("keepers", "add"))
    nodes()
    keepers, folders = sorted(name for name in N if "keeper" in name), []
    sig("KILL", *keepers)
    for name in keepers:
        env, folder = faulty_disk(name)
        folders.append(folder)
        start(name, env=env)
    must(cli("keepers", "wait"))
    spawn("ingest", S, "ingest", "--dir", D, "-r", "gen:rate=2k,seconds=400,tiny", "--pace", "realtime")
    for folder in folders[1:]:
        with open(folder + "/sync_ms", "w") as file:
            file.write("600")
    until(lambda: False, 8, 1)
    if CONTROL:
        sig("KILL", keepers[0])
    spawn("remove", S, "keepers", "remove", keepers[0], "--dir", D)
    until(lambda: P["remove"].poll() is not None, 60, 0.5)
    assert P["ingest"].poll() is None and not P["remove"].poll()
    groups = status().get("groups", [])
    say([(group["name"], group["leader"], group["members"]) for group in groups])
    return P["remove"].poll() is None and "the removal has not ended after 60 s"


main(body)
