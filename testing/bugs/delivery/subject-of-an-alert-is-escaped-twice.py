#!/usr/bin/env python3
"""One rule names an account after three refused logins. A second remembers that alert's `subject`, and names the account if its `user` then logs in.
For `CORP\\alice` the `subject` holds the record's escapes, so it is unequal to `user` and the break-in is missed. A rule that passes the subject on escapes
it again, and the search for the user misses that alert. In `control` the user is `alice`."""

from lib.base import CONTROL, T, main
from lib.clients import T0, ftp, ingest, pcap, saved, up
from lib.local import meta

RULES = """
rule guessed {
    table refusals[text]: counter within window
    on login_failed { refusals[user].add()  if refusals[user].count >= 3 { alert user } }
}
rule broken_into {
    table named[text]: value<bool> within 1h
    on alert guessed { named[subject] = true }
    on login_succeeded { if named[user] { alert user } }
}
rule passed_on { on alert guessed { alert subject } }
"""


def body():
    open(T + "/mine.seine", "w").write(RULES)
    up("--rules", T + "/mine.seine")
    user = "alice" if CONTROL else "CORP\\alice"
    logins = [ftp(T0 + n, "10.5.5.5", 4000 + n, user.encode(), b"guess%d" % n) for n in range(4)]
    logins[3] = [(t, frame.replace(b"530 Login incorrect", b"230 Login succeeded")) for t, frame in logins[3]]
    ingest("-r", pcap("tap.pcap", [frame for login in logins for frame in login]), "--wait")
    print([(meta(a, "rule"), meta(a, "subject")) for a in saved()])
    found = {meta(a, "rule") for a in saved("--subject", user)}
    assert "guessed" in found
    missed = sorted({"broken_into", "passed_on"} - found)
    return missed and f"no alert of {missed} names {user}"


main(body)
