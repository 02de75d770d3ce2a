#!/usr/bin/env python3
"""`sort = true` in a config file is ignored beside `-r`, and `--sort` makes the file's `read` disappear.

In the control both come from the same place.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.base import S as SEINE
from lib.field import main, run
from lib.field_scenes import attacks


def is_faulty(folder):
    capture = attacks("192.0.2.66", "192.0.2.67")
    path = capture.write(folder + "/joined.pcap", in_order=False)
    read, sort, codes = ('read = ["joined.pcap"]\n', ["-r", path]), ("sort = true\n", ["--sort"]), []
    mixes = (
        [(read[0] + sort[0], []), ("", read[1] + sort[1])] if IS_CONTROL else [(sort[0], read[1]), (read[0], sort[1])]
    )
    for settings, flags in mixes:
        open(folder + "/seine.toml", "w").write("[detect]\n" + settings)
        done = run(SEINE, "detect", "--config", folder + "/seine.toml", *flags, ok=None)
        print(
            f"{settings!r} with {flags}: exit {done.returncode}, {len(done.stdout.splitlines())} alerts; {done.stderr.splitlines()[0]}"
        )
        codes.append(done.returncode or len(done.stdout.splitlines()) != 2)
    return any(codes)


main(is_faulty)
