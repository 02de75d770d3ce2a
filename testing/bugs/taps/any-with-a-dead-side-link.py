#!/usr/bin/env python3
"""`-i any` captures a busy two-way port `east`. Another link of the host has only received (one frame), and then loses its carrier for good.
No frame of east is lost. MODE is what follows:
  reload   a new ingress starts; it must take over, and the old one exit with 0
  remedy   the same after `ip link set side down`
  crash    the writer is killed beside a standby, which must take over after about 2 s
  oneway   nothing follows, but a tenth of the conversations on east show one side only; every scanner must be named
  churn    instead, short-lived links (containers) come, send one frame, and go; every scanner on east must be named
With `control` the other links receive no frame."""

import sys
import threading
import time

from lib.base import CONTROL, main, sh, stop
from lib.frames import frame, udp
from lib.live import at, await_sources, delays, gaps, ingest, link, problems, scans, send, source, traffic, up
from lib.local import follow, seen, status
from lib.taps import tap

MODE = (sys.argv[1:] + ["reload"])[0].replace("control", "reload")


def side(name):
    tap(name, witness=False)
    CONTROL or send(name, [udp("10.5.0.1", "10.5.0.2", 1, 514)])


def one_sided():
    for i in range(10**6):
        if stop.wait(0.005):
            return
        c, s, p = f"10.1.{i % 200}.1", "10.2.0.1", 20000 + i % 40000
        back = [frame(s, c, 443, p, 18, 500, 101)] * bool(i % 10)
        send(
            "east",
            [
                frame(c, s, p, 443, 2, 100),
                *back,
                frame(c, s, p, 443, 16, 101, 501),
                frame(c, s, p, 443, 24, 101, 501, b"abc"),
                *[frame(s, c, 443, p, 16, 501, 104)] * bool(back),
            ],
        )


def body():
    up()
    tap("east", witness=False)
    MODE == "churn" or side("side")
    follow()
    first = ingest("first", "any")
    await_sources("any")
    MODE == "crash" and ingest("standby", "any", flags=["--standby"])
    traffic("east", every=0.2)
    if MODE == "oneway":
        threading.Thread(target=one_sided, daemon=True).start()
    at(2)
    if MODE == "churn":
        for i in range(6):
            side(f"c{i}")
            time.sleep(1)
            sh("ip", "link", "del", f"c{i}")
            time.sleep(1)
    else:
        link("side", "down")
        at(6)
        MODE == "remedy" and sh("ip", "link", "set", "side", "down")
        first.kill() if MODE == "crash" else MODE == "oneway" or ingest("second", "any")
        at(24)
    stop.set()
    time.sleep(4)
    st = status()
    lacking = set(scans) - {a["src_ip"] for _, a in seen}
    worst = max(d for _, d in delays())
    print(
        f"old: {first.poll()}; unnamed {len(lacking)} of {len(scans)}; worst delay {worst}; withheld {st['withheld_events']};",
        problems(st),
        gaps(source("any", st)),
        "session",
        source("any", st)["session"],
    )
    if MODE in ("reload", "remedy"):
        return first.poll() != 0 and "the old ingress still writes 22 s after the new one's start"
    return (
        worst > 7
        and f"alerts waited {worst} s"
        or MODE in ("churn", "oneway")
        and lacking
        and f"{len(lacking)} scanners are not named"
    )


main(body)
