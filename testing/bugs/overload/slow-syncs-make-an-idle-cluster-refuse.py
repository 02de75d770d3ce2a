#!/usr/bin/env python3
"""The keepers' syncs take 300 ms, which only adds to each batch's delay. Two taps then begin to carry honest connections that take a tenth of a core.
Nothing may be refused, and alerts must come within 15 s. But ingress holds its frames back, measures its own window, and then refuses.

`b=0`: only one tap has load. `sync=N` sets the milliseconds. `control`: the disks are fast."""

import os
import time

from lib.limits_rig import (
    CONTROL,
    LIB,
    T,
    arg,
    at,
    follow,
    in_memory,
    main,
    must,
    play,
    say,
    scanners,
    seen,
    sh,
    stamp,
    status,
    taps,
    until,
    up,
    watch,
    web,
)


def body():
    in_memory("2g")
    must(sh("gcc", "-O2", "-shared", "-fPIC", "-o", T + "/disk.so", LIB + "/faulty_disk.c", "-ldl"))
    os.environ.update(LD_PRELOAD=T + "/disk.so", FAULTS=T)
    up("--keepers", arg("keepers", 1), "--workers", 2, "--worker-nodes", 1, memory="3GiB")
    del os.environ["LD_PRELOAD"]
    follow()
    taps("a", "b", flags=["--spool", "512MiB"])
    assert until(lambda: len(status().get("sources", [])) == 2 and status()["saved_ns"], 30, 0.2)
    began, end = time.time() + 1, arg("end", 35)
    scanners("a", (0, end))
    for net, (tap, rate) in enumerate([("a", arg("a", 8000)), ("b", arg("b", 1500))]):
        web(tap, 50, (0, end), clients="172.16.0.0/12")
        rate and web(tap, rate, (4, end), servers=f"32.{net}.0.0/16")
    play(began)
    watch(began, 4)
    at(began + arg("from", 0))
    CONTROL or open(T + "/sync_ms", "w").write(str(arg("sync", 300)))
    at(began + end)
    refused, slowest = status()["packets"]["refused"], max(t - stamp(a) for t, a in seen)
    say(f"refused {refused}, slowest alert {slowest:.1f} s")
    return (refused or slowest > 15) and f"{refused} frames are refused, and alerts take {slowest:.1f} s"


main(body)
