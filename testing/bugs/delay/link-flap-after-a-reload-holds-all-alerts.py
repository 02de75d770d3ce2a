#!/usr/bin/env python3
"""East's ingress is restarted as the manual says, and the old process exits with 0. Three seconds later east's link is down for half a second.
Control takes the old process for a standby that is cut off and has the missing frames, so the healthy writer may not go on for 11 s.
The cluster is healthy, yet the alerts of west, another process, come over 12 s late.
  tuned  The cluster has `leave_source_after_ms=5000`. East is left behind meanwhile, and its sound frames are refused as late.
  small  East has a spool of 1 MiB and 20,000 frames a second. The spool fills meanwhile, and frames are refused as overload.
With `control` the ingress is not restarted."""

import sys

from lib.base import CONTROL, main
from lib.live import at, await_sources, delays, finish, flood, ingest, link, traffic, up
from lib.local import follow
from lib.taps import tap


def body():
    up(*(["--tune", "leave_source_after_ms=5000"] if "tuned" in sys.argv else []))
    tap("east", "west")
    follow()
    flags = ["--spool", "1MiB"] if "small" in sys.argv else []
    old = ingest("old", "east", flags=flags)
    ingest("west", "west")
    await_sources("east", "west")
    if not CONTROL:
        ingest("new", "east", flags=flags)
        assert old.wait(20) == 0
    traffic("east", "west")
    at(3)
    link("east", "down")
    at(3.5)
    link("east", "up")
    flags and flood("east", 20000, 14)
    at(20)
    missing, _, count = finish()
    refused, longest = count["east"]["refused"], max(delay for _, delay in delays())
    print("the longest delay is", longest)
    if flags or "tuned" in sys.argv:
        return refused and f"{refused} frames are refused, and {len(missing)} alerts are missing"
    return longest > 6 and f"alerts came {longest} s late"


main(body)
