#!/usr/bin/env python3
"""West's 3,000 frames are accepted. Its interface then leaves for another namespace, the ingress is restarted, and the interface returns
with its counters. No frame came meanwhile, but all that it ever saw are counted again, as `missed`.
With `rename` it has another name for that while. With `reload` the ingress is reloaded. With `control` the ingress just runs on."""

import signal
import sys
import time

from lib.base import CONTROL, log, main, sh
from lib.frames import udp
from lib.live import await_sources, gaps, ingest, problems, send, source, up
from lib.local import status
from lib.taps import counts, tap


def ip(*words):
    done = sh(*words)
    assert done.returncode == 0, done.stderr


def until(test, what):
    end = time.time() + 30
    while not test():
        assert time.time() < end, what
        time.sleep(0.2)


def feed(frames):
    before = source("west")["accepted"]
    send("west", [udp("10.1.1.1", "10.9.0.1", 40000, 7, b"%d" % (before + i)) for i in range(frames)])
    until(lambda: source("west")["accepted"] >= before + frames, "the frames were not accepted")


def body():
    import subprocess as sp

    up()
    tap("east", "west", witness=False)
    process = ingest("ingest", "east", "west")
    await_sources("east", "west")
    feed(3000)
    other = sp.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 200"], stdout=sp.PIPE)
    other.stdout.readline()
    if "rename" in sys.argv:
        ip("ip", "link", "set", "west", "down", "name", "away")
    else:
        ip("ip", "link", "set", "west", "netns", other.pid)
        until(lambda: "is gone" in log("ingest"), "the loss was not noticed")
    if "reload" in sys.argv:
        process.send_signal(signal.SIGHUP)
    elif not CONTROL:
        process.terminate()
        process.wait()
        process = ingest("ingest", "east", "west")
    time.sleep(5)
    if "rename" in sys.argv:
        ip("ip", "link", "set", "away", "name", "west")
    else:
        ip("nsenter", "-t", other.pid, "-n", "ip", "link", "set", "west", "netns", 1)
    if process.poll() is not None:  # As its supervisor would.
        ingest("ingest", "east", "west")
    await_sources("east", "west")
    time.sleep(2)
    feed(100)
    time.sleep(3)
    st = status()
    count = counts(st, ["west"])["west"]
    print(log("ingest"), count, gaps(source("west", st)), problems(st))
    return count["uncounted"] != 0 and f"the interface saw {count['sent']} frames: {count}"


main(body)
