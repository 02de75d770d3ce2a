#!/usr/bin/env python3
"""A file that is in a folder under two names has its last second counted twice, and a threshold fires early.

A client fails 12 FTP logins at the end of a.pcap; a rule needs 20. The folder also holds the same frames as: a link
`latest.pcap` (default), a `copy`, or a.pcap.gz beside a.pcap.zst (`packed`). `control` has the file once.
"""

import os
import shutil
import sys

from lib.base import CONTROL, T, main, sh
from lib.clients import T0, counting_rule, detect, ftp, ingest, pcap, saved, scans, source, up
from lib.local import key


def body():
    rules = counting_rule()
    up(*rules)
    frames = scans(0, 100) + [
        x for i in range(12) for x in ftp(T0 + 5.1 + i / 20, "10.7.7.7", 30000 + i, b"bob", b"try%d" % i)
    ]
    a = pcap("ring/a.pcap", frames)
    want = {key(x) for x in detect(*rules, "-r", a)}
    assert len(want) >= 100
    if CONTROL:
        pass
    elif "copy" in sys.argv:
        shutil.copy(a, T + "/ring/a (1).pcap")
    elif "packed" in sys.argv:
        assert sh("zstd", a).returncode == sh("gzip", a).returncode == 0
    else:
        os.symlink("a.pcap", T + "/ring/latest.pcap")
    ingest("-r", f"east={T}/ring", "--wait")
    s, got = source("east"), {key(x) for x in saved()}
    print(
        f"frames {len(frames)}, accepted {s['accepted']}, refused {s['refused']}; missing {sorted(want - got)}, extra {sorted(got - want)}"
    )
    return (
        s["accepted"] > len(frames) or got != want
    ) and f"{s['accepted']} of {len(frames)} frames accepted; extra alerts: {sorted(got - want)}"


main(body)
