#!/usr/bin/env python3
"""`seine scale` beside `seine restart`, on a pool of fixed size: one fails over a supervisor that the pool does not need,
or holds the lock on starts for 40 s, while the node that `restart` has stopped stays down.

`seine scale 2` changes nothing here, and is repeated during the restarts. In `control` it runs between them.
"""

from lib.base import CONTROL, D, say, spawn
from lib.local import nodes
from lib.operator import S, main, tail, time, up


def stopped():
    def runs(pid):
        try:
            return open(f"/proc/{pid}/cmdline").read()
        except OSError:
            return False

    return [name for name, node in nodes().items() if not runs(node["pid"])]


def body():
    up("--workers", 2, "--worker-nodes", 1)
    began, count = time.time(), 0
    while time.time() < began + 25:
        restart = spawn("restart", S, "restart", "--dir", D)
        if CONTROL:
            restart.wait()
        while True:
            scale, at, count = spawn("scale", S, "scale", 2, "--dir", D), time.time(), count + 1
            while scale.poll() is None and time.time() < at + 10:
                time.sleep(0.01)
            if scale.poll() is None:
                down = stopped()
                code = scale.wait()
                return f"scale {count} took {time.time() - at:.0f} s, exit {code}: {tail('scale', 1)}; down meanwhile: {down}"
            if scale.returncode:
                return f"scale {count} failed: {tail('scale', 1)}"
            if restart.poll() is not None:
                break
            time.sleep(0.2)
        if restart.returncode:
            return f"restart failed after {count} scales: {tail('restart', 1)}"
    say(count, "scales")


main(body)
