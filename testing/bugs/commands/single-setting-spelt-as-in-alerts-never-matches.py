#!/usr/bin/env python3
r"""A text setting that is copied from an alert, as `CORP\x5calice`, silently never matches. In `control` it is `CORP\alice`."""

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, ftp, pcap


def body():
    open(T + "/mine.seine", "w").write(
        'rule watched {\n param who = "x"\n on login_failed { if user == who { alert user } }\n}\n'
    )
    logins = pcap("logins", ftp(T0, "10.1.0.1", 4000, rb"CORP\alice", b"p"))
    name = r"CORP\alice" if CONTROL else r"CORP\x5calice"
    return not detect("-r", logins, "--rules", T + "/mine.seine", "--set", f"watched.who={name}") and "no alert"


main(body)
