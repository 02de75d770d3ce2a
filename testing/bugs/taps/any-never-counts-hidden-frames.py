#!/usr/bin/env python3
"""With `-i any`, frames that an interface counted and no capture saw are in no count and no blind span.

An XDP program drops all that arrives on east for 1 s, the manual's own example of `kernel_drops`. No interface merges frames.
`control` captures east by name. With `lo`, it stays `-i any`, after `ethtool -K lo gro off`, which shows the cause.
"""

import ctypes
import os
import platform
import socket
import struct
import sys

from lib.base import CONTROL, main, sh, until
from lib.live import at, await_sources, gaps, ingest, problems, source, traffic, up
from lib.local import status
from lib.taps import lock, sent, tap


def bpf(command, attr):
    fd = ctypes.CDLL(None, use_errno=True).syscall(
        {"x86_64": 321, "aarch64": 280}[platform.machine()], command, ctypes.create_string_buffer(attr, 144), 144
    )
    assert fd >= 0, os.strerror(ctypes.get_errno())
    return fd


def drop_all(name):
    code, licence = (
        ctypes.create_string_buffer(struct.pack("<BBhiBBhi", 0xB7, 0, 0, 1, 0x95, 0, 0, 0)),
        ctypes.create_string_buffer(b"GPL"),
    )
    return bpf(
        28,
        struct.pack(
            "<IIII",
            bpf(5, struct.pack("<IIQQ", 6, 2, ctypes.addressof(code), ctypes.addressof(licence))),
            socket.if_nametoindex(name),
            37,
            2,
        ),
    )


def counted(st):
    s = source("tap", st)
    return s["kernel_drops"] + s["missed"]


def body():
    up()
    tap("east", witness=False)
    if "lo" in sys.argv:
        sh("ethtool", "-K", "lo", "gro", "off")
    ingest("ingress", "tap=east" if CONTROL else "tap=any")
    await_sources("tap")
    traffic("east")
    at(1)
    with lock:
        xdp, before = drop_all("east"), sent["east"]
    at(2)
    with lock:
        os.close(xdp)
        dropped = sent["east"] - before
    at(4)
    assert dropped > 100
    st = status()
    spans = gaps(source("tap", st))
    print(f"dropped {dropped}, counted {counted(st)}, spans {spans}, problems {problems(st)}")
    if not spans:
        return "no blind span is listed 2 s after the drops"
    # The cluster's own frames on loopback cover some up, until the excess has lasted for 25 looks.
    until(lambda: counted(status()) >= dropped * 0.9, 10, 0.2)
    uncounted = dropped - counted(status())
    return uncounted > dropped * 0.1 and f"{uncounted} lost frames are in no count"


main(body)
