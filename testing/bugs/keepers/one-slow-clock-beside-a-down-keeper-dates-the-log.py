#!/usr/bin/env python3
"""One keeper's clock is two hours slow, and another keeper is down. The third, whose clock is right, restarts and leads the
alert log. It takes the slow clock's time, so a silence of an hour is gone as soon as the missing keeper is back.
With `control`, all clocks are right."""

import json
import os
import struct
import time

from lib.base import CONTROL, LIB, T, main, say
from lib.record import keepers, leader, must, sh, sig, start, until, up


def body():
    sh(f"gcc -O2 -shared -fPIC -o skew.so {LIB}/../../outside/wrong_clock.c -lpthread")
    up(workers=1)
    time.sleep(3)
    right = leader("alert")
    slow, down = [k for k in keepers if k != right]
    with open("offset", "wb") as file:
        file.write(struct.pack("qq", 0 if CONTROL else -7200 * 10**9, 0))
    sig("KILL", slow)
    start(slow, env={**os.environ, "LD_PRELOAD": T + "/skew.so", "SKEW_FILE": T + "/offset"})
    must("keepers", "wait")
    sig("KILL", down)
    time.sleep(2)
    sig("KILL", right)
    start(right)
    time.sleep(8)
    until(lambda: leader("alert") == right, 20)
    say("the right clock leads:", leader("alert") == right)
    must("silence", "add", "--client", "203.0.113.1", "--for", "1h", "--why", "a customer")
    say(json.loads(must("silence", "list", "--json")))
    start(down)
    must("keepers", "wait")
    time.sleep(3)
    return not json.loads(must("silence", "list", "--json")) and "a silence of an hour is gone after seconds"


main(body)
