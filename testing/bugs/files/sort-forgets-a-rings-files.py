#!/usr/bin/env python3
"""With `--sort`, a directory that has lost an old file and gained a new one has its known files refused as `out_of_order`, with exit 3.

They should be passed over, as they are in the control, which leaves `--sort` out.
"""

import os

from lib.base import CONTROL as IS_CONTROL
from lib.base import S as SEINE
from lib.field import main, run
from lib.field_scenes import chatter
from lib.wire import Capture


def is_faulty(folder):
    at, ring, codes = ["--dir", folder + "/c"], folder + "/ring", []
    os.mkdir(ring)
    try:
        run(SEINE, "up", *at, "--memory", "512MiB")
        for nth in range(5):
            chatter(Capture(), nth * 10, nth * 10 + 10).write(f"{ring}/part{nth}.pcap")
            if nth >= 3:
                os.unlink(f"{ring}/part{nth - 3}.pcap")
            done = (
                run(SEINE, "ingest", *at, "-r", ring, "--more", *["--sort"] * (not IS_CONTROL), ok=None)
                if nth >= 2
                else None
            )
            if done:
                print(done.returncode, done.stderr.strip())
                codes.append(done.returncode)
    finally:
        run(SEINE, "down", *at, ok=None)
    return any(codes)


main(is_faulty)
