#!/usr/bin/env python3
"""A hundred hosts raise 200,000 alerts in each of up to 36 small files. The keeper of the alert log holds a key and an index entry for each,
which nothing is charged with. It passes its --memory for good, with no problem named and nothing refused.
With `retained`, the log keeps only 20,000 alerts, but one rule has a window of a day, so that no key of that day is freed.
The control keeps 20,000, and has no such rule."""

import sys

from lib import record
from lib.base import CONTROL, main, say
from lib.frames import pcap, udp
from lib.record import cli, procs, status, up

LIMIT, MIDNIGHT, RETAINED = 256, 1799020800, "retained" in sys.argv


def memory(field):
    return next(int(row.split()[1]) for row in open(f"/proc/{procs['k1'].pid}/status") if row.startswith(field)) >> 10


def body():
    record.MEMORY[0] = f"{LIMIT}MiB"
    rule = (
        "rule {} {{\n param window = {}\n on packet {{ if server_port == {} {{ alert client, server }} }}\n}}\n".format
    )
    rules = [rule(f"r{n}", "1s", 7) for n in range(10)] + [rule("daily", "1d", 9)] * (RETAINED and not CONTROL)
    open("site.seine", "w").write("".join(rules))
    up(
        1,
        1,
        "--shards 8 --tune file_credit_bytes=50000 --tune batch_bytes=8192"
        + " --retain-alerts 20000" * (RETAINED or CONTROL),
        "site.seine",
    )
    frames = [udp(f"10.0.0.{i}", "10.1.0.1", 4000, 7) for i in range(1, 101)]
    for n in range(36):
        times = range(2400 * n, 2400 * (n + 1), 12)

        def daily(t):
            return [udp("10.0.0.1", f"10.2.{t // 120 >> 8}.{t // 120 & 255}", 4000, 9)] * (t % 120 == 0)

        pcap("a.pcap", [(MIDNIGHT + t + i / 100, f) for t in times for i, f in enumerate(frames + daily(t))])
        r = cli("ingest", "-r", "tap=a.pcap", "--more", "--wait")
        if r.returncode:
            assert any(it["kind"] == "memory_full" for it in status()["named_problems"]), r.stderr
            return say("refused aloud:", r.stderr[-300:])
        now = status()
        say(
            now["alerts"],
            "alerts:",
            memory("VmRSS"),
            "MiB, peak",
            memory("VmHWM"),
            [it["kind"] for it in now["named_problems"]],
        )
        if memory("VmHWM") > LIMIT + 8:
            return f"after {now['alerts']} alerts the keeper has taken {memory('VmHWM')} MiB of {LIMIT}"


main(body)
