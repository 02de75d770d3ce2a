#!/usr/bin/env python3
"""A tap carries a steady load of new flows, which the cluster manages with ease. As it begins, the only worker node is starved for 15 s.
The cut that is measured then keeps itself alive: the load is still refused 25 to 35 s after the node has recovered, by an idle cluster.

`web`: the load is honest connections, not SYNs. `control`: the node is not starved."""

import sys
import time

from lib.limits_rig import (
    CONTROL,
    SYN,
    N,
    arg,
    at,
    cpu,
    follow,
    in_memory,
    main,
    play,
    say,
    sig,
    status,
    stream,
    taps,
    until,
    up,
    watch,
    web,
    workers,
)  # fmt: skip


def body():
    in_memory("2g")
    up("--keepers", 1, "--workers", 1, "--worker-nodes", 1, memory="3GiB")
    follow()
    taps("a", flags=["--spool", "1GiB"])
    assert until(lambda: status().get("sources"), 30, 0.2)
    began, (node,) = time.time() + 2, workers()
    slow, end = arg("slow", 1), arg("slow", 1) + arg("lasts", 15)
    web("a", 50, (0, end + 37), clients="172.16.0.0/12")
    if "web" in sys.argv:
        web("a", arg("rate", 8_000), (1, end + 37), servers="32.1.0.0/16")
    else:
        stream("a", arg("rate", 30_000), (1, end + 37), "9.9.0.0/16", "100.64.0.0/10", 443, [(0, 0, SYN)])
    play(began)
    watch(began, 5)
    at(began + slow)
    while not CONTROL and time.time() < began + end:
        sig("STOP", node)
        time.sleep(0.3)
        sig("CONT", node)
        time.sleep(arg("runs", 0.004))
    at(began + end + 25)
    before, used = status()["packets"], cpu(N[node]["pid"])
    at(began + end + 35)
    after, used = status()["packets"], (cpu(N[node]["pid"]) - used) / 10
    refused, accepted = (after[k] - before[k] for k in ("refused", "accepted"))
    say("in the last 10 s: refused", refused, "accepted", accepted, f"with the node at {used:.2f} cores")
    return (
        refused
        and f"{refused} of {refused + accepted} frames are refused long after the fault, with the node at {used:.2f} cores"
    )


main(body)
