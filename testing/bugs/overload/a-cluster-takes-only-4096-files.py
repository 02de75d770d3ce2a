#!/usr/bin/env python3
"""After 4,096 files under their default names, a cluster refuses every new file and tap for good (B1, F4).

Ended sources are never dropped, no command removes one, and no document names the limit. A file a minute reaches it in
three days. In `control` the files have the names of the first round.
"""

from lib.base import CONTROL, main
from lib.clients import T0, ingest, pcap, saved, scan, up
from lib.local import cli

AT_ONCE = 128


def body():
    up()
    for turn in range(4096 // AT_ONCE):
        names = [f"{0 if CONTROL else turn}-{n}.pcap" for n in range(AT_ONCE)]
        files = [pcap(name, scan(T0 + turn * 10, turn * AT_ONCE + n, 2)) for n, name in enumerate(names)]
        run = cli("ingest", *(word for file in files for word in ("-r", file)), "--wait")
        assert run.returncode == 0, run.stderr
    ingest("-r", pcap("next.pcap", scan(T0 + 3600, 5000)), "--wait")
    return not saved("--rule", "address_scan") and "the next file's scanner is not named"


main(body)
