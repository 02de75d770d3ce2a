#!/usr/bin/env python3
"""With `--sort`, one frame that is stamped a year ahead is accepted, and the cluster then refuses all later files of every source.

Sorting puts that frame last, where no next frame can show it wrong. The control leaves `--sort` out, and the frame is refused as `future`.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.base import S as SEINE
from lib.field import main, parse, run
from lib.field_scenes import chatter, ftp_guess
from lib.wire import Capture, udp


def is_faulty(folder):
    first = chatter(Capture(), 0, 10)
    first.packets.insert(20, (365 * 86400, udp(("192.0.2.1", 1), ("198.51.100.1", 2), b"late")))
    first.write(folder + "/first.pcap", in_order=False)
    for name, start, guesser in [("next", 20, "192.0.2.66"), ("other", 100, "192.0.2.68")]:
        capture = Capture()
        for nth in range(30):
            ftp_guess(capture, start + nth, guesser, 40000 + nth, name, f"wrong{nth}")
        capture.write(f"{folder}/{name}.pcap")
    at, sort = ["--dir", folder + "/c"], [] if IS_CONTROL else ["--sort"]
    try:
        run(SEINE, "up", *at, "--memory", "512MiB")
        for source, *flags in [
            ("east=%s/first.pcap", "--more"),
            ("east=%s/next.pcap", "--wait"),
            ("west=%s/other.pcap", "--wait"),
        ]:
            print(run(SEINE, "ingest", *at, "-r", source % folder, *sort, *flags, ok=(0, 3)).stderr.strip())
        named = {alert[1] for alert in parse(run(SEINE, "alerts", *at).stdout)}
    finally:
        run(SEINE, "down", *at, ok=None)
    print("named:", sorted(named))
    return named != {"192.0.2.66", "192.0.2.68"}


main(is_faulty)
