#!/usr/bin/env python3
"""100 HTTP clients get in at the second try. Their SYNs pass a tap that is 30 ms later. 6cdc6deb dates each success 20 s late, and this build within 100 ms. Both find all.
An upgrade in between loses those that 6cdc6deb has yet to judge. With `control` the cluster has this build from the start."""

import os
import time

from lib.base import CONTROL, S, T, main
from lib.rules import Cap, Cluster, addr, detect, write
from lib.rules_scenes import ingested

OLD = os.environ["SEINE_FORMAT_6"]
RULE = "rule failed { on login_failed { alert client, user } }\nrule entered { on login_succeeded { alert client, user } }\n"
REQUEST = b"GET / HTTP/1.1\r\nHost: a.example\r\nAuthorization: Basic %s\r\n\r\n"
REFUSAL = b"HTTP/1.1 401 No\r\nContent-Length: 30000\r\n\r\n"


def body():
    up, down = Cap(T + "/up.pcap"), Cap(T + "/down.pcap")
    for n in range(100):
        talk, client = Cap(""), addr(f"198.51.100.{n + 1}")
        lines = [(True, REQUEST % b"Ym9iOnB3"), (False, REFUSAL), *[(False, b"lorem ipsum\n" * 100)] * 25]
        lines += [(True, REQUEST % b"Ym9iOnB4"), (False, b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")]
        talk.talk(0.1 + n / 10, client, addr("10.0.0.9"), 40000, 80, lines, step=0.0002, close=False)
        for us, nth, frame, _ in talk.frames:
            down.frame(us / 1e6, frame) if nth else up.frame(us / 1e6 + 0.03, frame)
    [cap.udp(t / 10, addr("10.9.9.9"), addr("10.9.9.8"), 1, 2) for cap in (up, down) for t in range(200)]
    taps, rules = ["-r", up.close(), "-r", down.close()], write("failed.seine", RULE)
    assert [len(detect(*taps, "--rules", rules, program=each)) for each in (OLD, S)] == [200, 200]
    cluster = Cluster("--rules", rules, program=S if CONTROL else OLD)
    ingest, deadline = cluster.ingest(*taps, "--pace", "realtime"), time.time() + 40
    while len(cluster.alerts()) < 25:
        assert time.time() < deadline
        time.sleep(0.1)
    ingest.kill()
    ingest.wait()
    cluster.program = S
    assert cluster.run("upgrade").returncode == 0
    found = len(ingested(cluster, *taps))
    return found != 200 and f"{found} of 200 verdicts are saved"


main(body)
