#!/usr/bin/env python3
"""Alerts wait while the nodes build new rules. There is no fault, so every scanner must be named within 2 s. With `text`, the change may be refused.

`rules apply` adds 900 patterns. With `text` it adds a million names in mixed case, which cannot be held as a list. With `lists`,
a list of two million addresses is loaded three times. `control` does the same with a thousandth of each.
"""

import sys
import time

from lib.base import CONTROL, T, main, must, stop, until
from lib.live import at, await_sources, delays, ingest, scans, traffic, up
from lib.local import cli, follow
from lib.taps import tap

SCALE = 1 if CONTROL else 1000


def write(name, text):
    with open(path := f"{T}/{name}", "w") as file:
        file.write(text)
    return path


def apply(text):
    return ["rules", "apply", "--rules", write("site.seine", f"use builtin\n{text}\n")]


def load(last, count):
    feed = "".join(f"{11 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.{last}\n" for n in range(count))
    return ["lists", "load", "threats", write(f"feed{last}", feed)]


def changes():
    if "lists" in sys.argv:
        return [load(last, 2000 * SCALE) for last in (1, 2, 3)]
    if "text" in sys.argv:
        names = ",\n".join(f'"User{n:07}"' for n in range(1000 * SCALE))
        rule = "rule watched { on login_succeeded { if user in names { alert client, user } } }"
        return [apply(f"const names = [{names}]\n{rule}")]
    patterns = (f'r"(?i)(GET|POST) /page{n:04}[^\\r\\n]{{0,20}}field="' for n in range(9 * SCALE // 10))
    rules = (f"rule p{n} {{ on stream {it} from client port 80 {{ alert client }} }}" for n, it in enumerate(patterns))
    return [apply("\n".join(rules))]


def body():
    commands = changes()
    up()
    tap("east", witness=False)
    follow()
    ingest("ingress", "east")
    await_sources("east")
    time.sleep(4)
    traffic("east", every=0.2)
    at(3)
    for command in commands:
        done = cli(*command)
        ("text" in sys.argv and not CONTROL and "has not built the new ones" in done.stderr) or must(done)
    time.sleep(3)
    stop.set()
    assert until(lambda: len(delays()) >= len(scans), 30, 0.5)
    worst = max(d for _, d in delays())
    print("slowest alert:", worst, "s after its packets")
    return worst > 2 and f"alerts were {worst} s late"


main(body)
