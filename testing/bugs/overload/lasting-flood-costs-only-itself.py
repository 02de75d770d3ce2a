#!/usr/bin/env python3
"""Forged SYNs come for 45 s, beside honest traffic and two new scanners a second. The cluster has one core. No honest set may be
refused. Every scanner must be named, within 8 s at the flood's onset, and within 2 s from 30 s after it.
With `moving` the flood has a new victim every 3 s. With `alerts` it is small, but each SYN raises an alert. `taps=N` spreads it.
The control has no flood. Needs 4 cores and 10 GiB."""

import sys
import time

from lib.limits_rig import (
    CONTROL,
    SYN,
    T,
    arg,
    caught_up,
    floods,
    follow,
    in_memory,
    main,
    play,
    say,
    scanners,
    scanners_named,
    seen,
    sent,
    stamp,
    status,
    statuses,
    stream,
    taps,
    until,
    up_on,
    watch,
    web,
)

RULES = "use builtin\nrule each { on flow_started { if server_port == 4444 { alert client } } }\n"
ONSET, END = 12, 57


def body():
    in_memory("6g")
    with open(T + "/site.seine", "w") as rules:
        rules.write(RULES)
    up_on(1, "--workers", 1, "--worker-nodes", 1, "--rules", T + "/site.seine", memory="6GiB")
    follow("--rule", "address_scan")
    names = [f"t{i}" for i in range(arg("taps", 1))]
    taps(*names, flags=["--spool", f"{2048 // len(names)}MiB"], ring=f"{512 // len(names)}MiB")
    assert until(lambda: len(status().get("sources", [])) == len(names), 60, 0.5), "the taps have not begun"
    began = time.time() + 2
    for name in names:
        web(name, arg("web", 16_000) // len(names), (0, END + 3), clients="172.16.0.0/12")
    count = scanners(names[0], (0, END + 3))
    senders = [play(began, name="honest")]
    rate, port = (arg("rate", 30_000), 4444) if "alerts" in sys.argv else (arg("rate", 600_000), 443)
    step = 3 if "moving" in sys.argv else END - ONSET
    for start in [] if CONTROL else range(ONSET, END, step):
        for name in names:
            victim = f"{130 + start}.0.0.1/32"
            stream(name, rate // len(names), (start, start + step), "64.0.0.0/2", victim, port, [(0, 0, SYN)])
    senders += [] if CONTROL else [play(began)]
    watch(began, 5)
    for sender in senders:
        sender.wait()
    assert caught_up(began + END + 5, 60), "no progress"
    time.sleep(1)
    assert sent("honest")["lag"] < 1 and not status()["packets"]["kernel_drops"], "this machine is too busy"
    delays = [(stamp(alert) - began, at - stamp(alert)) for at, alert in seen]
    slowest, later = (max(delay for second, delay in delays if second >= since) for since in (0, ONSET + 30))
    missed = count - scanners_named()
    say(f"{missed} of {count} scanners missed, slowest alert {slowest:.1f} s, and later {later:.1f} s")
    honest = {it for _, st in statuses for it in floods(st) if "172.16." in it}
    return honest and f"{honest} were refused" or (missed or slowest > 8 or later > 2) and "the flood has cost others"


main(body)
