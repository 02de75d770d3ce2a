#!/usr/bin/env python3
"""`seine ingest --sort --more` counts the last second of a file twice if the file has grown by a frame that sorts before its old end.

12 refused logins then count as 24, and raise `password_guessing`, which the reference does not. So does running ingest again with
`--sort`, as its warning advises. In the controls the new frames all sort last, and the second run has no `--sort`.
"""

import tempfile

from lib.base import CONTROL as IS_CONTROL
from lib.base import S as SEINE
from lib.field import detect, main, parse, run
from lib.field_scenes import chatter, vnc_guess
from lib.wire import Capture


def traffic():
    capture = chatter(Capture(), 0, 30)
    capture.packets.insert(60, capture.packets.pop(20))
    for nth in range(12):
        vnc_guess(capture, 30 + nth * 0.05, "192.0.2.67", 40000 + nth)
    return capture


def is_doubled(folder, first_flags, grow, second_flags):
    capture, path, at = traffic(), folder + "/tap.pcap", ["--dir", tempfile.mkdtemp(dir=folder) + "/c"]
    try:
        run(SEINE, "up", *at, "--memory", "512MiB")
        print(
            run(
                SEINE, "ingest", *at, "-r", capture.write(path, in_order=False), "--more", *first_flags, ok=(0, 3)
            ).stderr.strip()
        )
        grow(capture)
        print(
            run(
                SEINE, "ingest", *at, "-r", capture.write(path, in_order=False), "--wait", *second_flags, ok=(0, 1, 3)
            ).stderr.strip()
        )
        alerts = parse(run(SEINE, "alerts", *at).stdout)
    finally:
        run(SEINE, "down", *at, ok=None)
    print(f"the file has {len(capture.packets)} frames; reference: {detect(path, '--sort')}; cluster: {alerts}\n")
    return bool(alerts)


def is_faulty(folder):
    def grow(capture):
        chatter(capture, 30.7 if IS_CONTROL else 30.5, 35, "192.0.2.2")

    return is_doubled(folder, ["--sort"], grow, ["--sort"]) | is_doubled(
        folder, [], lambda _: 0, [] if IS_CONTROL else ["--sort"]
    )


main(is_faulty)
