"""What every script needs: namespaces and a folder of its own, processes, and its verdict. Needs root."""

import contextlib
import os
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback

REAPER = ["bash", "-c", '"$@"; exit $?', "-"]
if not os.environ.get("IN_OWN_NAMESPACES"):  # Nothing can leave them, and all in them ends with the script.
    unshare = ["unshare", "-npf", "--kill-child", "--mount-proc"]
    command = [*unshare, *REAPER, sys.executable, "-u", *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "IN_OWN_NAMESPACES": "1"})
IS_FIRST_IN_NAMESPACE = os.getppid() == 1 and open("/proc/1/cmdline").read().split("\0")[:4] == REAPER
sp.run(["ip", "link", "set", "lo", "up"], check=True)

LIB, T = os.path.dirname(os.path.realpath(__file__)), tempfile.mkdtemp(prefix="seine-")
# The program and the cluster's folder. A script may set another program.
S, D = os.path.abspath(shutil.which(os.environ.get("SEINE", "seine"))), T + "/c"
CONTROL = "control" in sys.argv[1:]
# All that was started, and the last of each name.
procs, P = [], {}
# It ends the traffic and the polls.
stop = threading.Event()
BEGAN = time.time()


class MissedSetUp(Exception):
    """All ran well, but the machine's speed kept it from the state that the script judges."""


def say(*a):
    print(f"[{time.time() - BEGAN:6.1f}]", *a, flush=True)


def sh(*a, t=90, **k):
    return sp.run([*map(str, a)], capture_output=True, text=True, timeout=t, **k)


def sh_or_124(*a, t=90):
    """Takes a timeout for an exit code."""
    try:
        return sh(*a, t=t)
    except sp.TimeoutExpired as e:
        return sp.CompletedProcess(a, 124, (e.stdout or b"").decode(), (e.stderr or b"").decode())


def must(r):
    assert r.returncode == 0, (r.args, r.returncode, r.stderr[-900:])
    return r


def spawn(name, *a, **k):
    out = open(f"{T}/{name}.log", "a")
    P[name] = sp.Popen([*map(str, a)], **{"stdin": sp.DEVNULL, "stdout": out, "stderr": out, **k})
    procs.append(P[name])
    return P[name]


def log(name):
    return open(f"{T}/{name}.log").read()


def until(test, seconds, every):
    end = time.time() + seconds
    while not (found := test()) and time.time() < end:
        time.sleep(every)
    return found


def end_with(code):
    stop.set()
    if IS_FIRST_IN_NAMESPACE:
        with contextlib.suppress(ProcessLookupError):
            os.kill(-1, signal.SIGKILL)
        time.sleep(0.1)
    if os.environ.get("KEEP") and code:
        print("kept", T)
    else:
        for mount in [it for line in open("/proc/mounts") if (it := line.split()[1]).startswith(T + "/")][::-1]:
            sh("umount", "-l", mount)
        shutil.rmtree(T, ignore_errors=True)
    sys.stdout.flush()
    os._exit(code)


def verdict_of(bad):
    print("BROKEN:" if bad else "held", bad or "")
    end_with(int(bool(bad)))


def main(body):
    """`body` returns what is broken, or nothing."""
    verdict_of(body())


def fail(kind, error, trace):
    if kind is MissedSetUp:
        print(error)
        end_with(77)
    traceback.print_exception(kind, error, trace)
    end_with(2)


sys.excepthook = fail
# With handlers of their own, no child inherits an ignored SIGINT.
for ending in (signal.SIGTERM, signal.SIGINT):
    signal.signal(ending, lambda *_: end_with(2))
