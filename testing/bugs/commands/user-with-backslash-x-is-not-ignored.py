#!/usr/bin/env python3
r"""`ignore_users = ['CORP\xfeng']` in a config is read as a byte escape, in silence, so that user is not ignored.

`control` takes a name that does not begin with an x and two hex digits.
"""

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, ftp, pcap


def body():
    user = "CORP\\xwang" if CONTROL else "CORP\\xfeng"
    a = pcap(
        "a.pcap", [x for n in range(30) for x in ftp(T0 + n / 10, "10.1.1.1", 3000 + n, user.encode(), b"p%d" % n)]
    )
    assert detect("-r", a)
    open(T + "/c.toml", "w").write(f"[set]\nall.ignore_users = ['{user}']\n")
    return detect("-r", a, "--config", T + "/c.toml") and f"{user} is not ignored"


main(body)
