#!/usr/bin/env python3
"""After enough changes of rules that hold a long list, no `ingest` of a file ever returns.

Control lists the last 64 rule sets whole, and each ingest asks for all of them in one message, also without --receipt. Over 256 MiB that
is dropped for ever. Here a file of 20 MiB is in force (padded, to be quick; 4.1 MiB is enough after 64 changes), and one threshold is set
anew before each of 15 small captures. `control` sets it only twice. While the bug is there, the keepers take about 16 GB together.
"""

import glob
import subprocess as sp
import time

from lib.base import CONTROL, D, T, main
from lib.clients import T0, ingest, pcap, saved, scan, up
from lib.local import cli


def body():
    open(T + "/site.seine", "w").write("use builtin\n\n" + ("# " + "x" * 1021 + "\n") * 20480)
    up()
    r = cli("rules", "apply", "--rules", T + "/site.seine")
    assert r.returncode == 0, r.stderr
    for n in range(15):
        if n < 2 or not CONTROL:
            r = cli("rules", "apply", "--set", f"nxdomain_burst.threshold={60 + n}")
            assert r.returncode == 0, r.stderr
        t = time.time()
        try:
            r = ingest("-r", "east=" + pcap(f"{n}.pcap", scan(T0 + 100 * n, n)), "--wait", quiet=True, t=30)
            assert r.returncode == 0, r.stderr
        except sp.TimeoutExpired as e:
            print(
                "\n",
                (e.stderr or b"").decode()[:400],
                "\ngroups have elected a new leader",
                sum(open(f).read().count('"leads":true') for f in glob.glob(D + "/logs/*")) - 6,
                "times",
            )
            return f"ingest number {n + 1} has not returned after 30 s; {len(saved())} alerts are saved"
        print(n + 1, round(time.time() - t, 1), end="; ", flush=True)


main(body)
