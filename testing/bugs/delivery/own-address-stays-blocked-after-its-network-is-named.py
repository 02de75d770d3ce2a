#!/usr/bin/env python3
"""250 guessers are on the block list. The operator names their networks as ours, one by one. Once each `rules apply` has
returned, that address must not be listed. With `control`, the networks are named before the ingest."""

from lib.base import CONTROL, T, main, must
from lib.rules import Cap, Cluster, addr
from lib.rules_scenes import SERVER, ftp_refusal, ingested


def body():
    cap = Cap(T + "/a.pcap")
    cluster = Cluster("--workers", 1, *["--network", "all=198.18.0.0/16"] * CONTROL)
    for net in range(250):
        for nth in range(25):
            cap.talk(
                1 + nth, addr(f"198.18.{net}.1"), SERVER, 40000 + nth, 21, ftp_refusal(b"bob", b"%d-%d" % (net, nth))
            )
    assert ingested(cluster, "-r", cap.close())
    stale = []
    for net in range(250):
        must(cluster.run("rules", "apply", "--network", f"home{net}=198.18.{net}.0/24"))
        stale += [it for it in must(cluster.run("blocklist")).stdout.split() if it == f"198.18.{net}.1"]
    return stale and f"{len(stale)} of 250 own addresses were listed after their network had been named"


main(body)
