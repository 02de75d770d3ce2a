#!/usr/bin/env python3
"""`detect --receipt` fails on the very files that were ingested, if the newest begins with frames that the one before has too.

`control` leaves the overlap out.
"""

from lib.base import CONTROL, S, T, main, sh
from lib.clients import ingest, pcap, saved, scans, up
from lib.local import key, parse


def body():
    up()
    frames, receipt = scans(0, 200), T + "/receipt.json"
    ingest("-r", "tap=" + pcap("ring/1.pcap", frames[:3000]), "--more")
    ingest("-r", "tap=" + pcap("ring/2.pcap", frames[3000 if CONTROL else 1500 :]), "--receipt", receipt, "--wait")
    r = sh(S, "detect", "-r", f"tap={T}/ring", "--receipt", receipt)
    print(f"detect: exit {r.returncode}\n{r.stderr}")
    want, got = {key(x) for x in saved()}, {key(x) for x in parse(r.stdout)}
    assert len(want) >= 200
    return (
        r.returncode == 1 or want != got
    ) and f"exit {r.returncode}, with {len(got)} alerts for the cluster's {len(want)}"


main(body)
