#!/usr/bin/env python3
"""A pattern's rule reads a list, which is first loaded while a tap's ingress is down. That starts again, and its path to the keepers comes up 3 s later.
A datagram that the rule reads passes meanwhile. It must be named, or counted as refused. With `control` the path is up from the start."""

import time

from lib.base import CONTROL, main, say
from lib.frames import udp
from lib.record import alerts, catch_up, cut, links, must, run, sig, start, status, tap, up
from lib.taps import send

RULES = 'use builtin\nrule word { on datagram "word" port 7 { if client in @watched { alert client, server } } }\n'


def body():
    open("site.seine", "w").write(RULES)
    open("feed", "w").write("10.1.1.1\n")
    up(1, workers=1, rules="site.seine")
    tap("east", witness=False)
    run("tap", "ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool")
    catch_up()
    sig("KILL", "tap")
    must("seal", "east")
    must("lists", "load", "watched", "feed")
    cure = cut([] if CONTROL else links("tap"))
    start("tap")
    time.sleep(2)
    send("east", [udp("10.1.1.1", "10.2.2.2", 5000, 7, b"a word")])
    time.sleep(1)
    cure()
    catch_up()
    say(packets := status()["packets"])
    return not (alerts() or packets["refused"]) and "no alert, and no frame counts as refused"


main(body)
