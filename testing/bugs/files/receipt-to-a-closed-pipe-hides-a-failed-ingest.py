#!/usr/bin/env python3
"""docs/commands.md: `seine ingest` exits with 1 if a source is damaged, and says so. If its receipt goes to a named pipe whose
reader has failed, as with `--receipt >(ssh HOST ...)`, it exits with 0 and prints nothing: not that the receipt is lost, and not that
the rest of the capture was never inspected. Its standard output and error are open. With `control` the pipe is read."""

from lib.base import CONTROL, D, S, T, main, sh
from lib.clients import saved, scans, up
from lib.frames import HEADER, records


def body():
    up("--shards", 16)
    open(T + "/tap.pcap", "wb").write(HEADER + records(scans(0, 10)) + b"\xff" * 16 + records(scans(100, 90)))
    reader = "cat > /dev/null" if CONTROL else "false"
    r = sh("bash", "-c", f"{S} ingest --dir {D} -r {T}/tap.pcap --wait --receipt >({reader})")
    print(f"exit {r.returncode}, {len(saved())} of 100 scanners named, messages: {r.stderr!r}")
    return r.returncode == 0 and "a damaged capture and a lost receipt pass for success"


main(body)
