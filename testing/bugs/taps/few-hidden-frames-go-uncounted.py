#!/usr/bin/env python3
"""An XDP program on a busy tap drops the 30 frames of a scan before any capture sees them. They are fewer than 20 ms of the
traffic, so they are in no count, and the status is green. With `control`, the tap is otherwise quiet."""

import ctypes
import os
import socket
import struct
import time

from lib.base import CONTROL, main
from lib.live import await_sources, flood, ingest, problems, scan, send, source, up
from lib.local import cli, status
from lib.taps import tap

HIDDEN_LENGTH = 99


def bpf(command, attributes):
    number = {"x86_64": 321, "aarch64": 280}[os.uname().machine]
    result = ctypes.CDLL(None, use_errno=True).syscall(number, command, attributes, len(attributes))
    assert result >= 0, os.strerror(ctypes.get_errno())
    return result


def hide_frames(interface):
    """Until this process ends."""
    steps = [
        (0x61, 0x12, 0, 0),  # r2 = data
        (0x61, 0x13, 4, 0),  # r3 = data_end
        (0x1F, 0x23, 0, 0),  # r3 -= r2
        (0xB7, 0x00, 0, 2),  # r0 = XDP_PASS
        (0x55, 0x03, 1, HIDDEN_LENGTH),  # skip one if r3 differs
        (0xB7, 0x00, 0, 1),  # r0 = XDP_DROP
        (0x95, 0x00, 0, 0),  # exit
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("BBhi", *step) for step in steps))
    licence = ctypes.create_string_buffer(b"MIT")
    load, link_create, xdp_program, xdp_hook, generic_mode = 5, 28, 6, 37, 2
    program = bpf(load, struct.pack("IIQQ", xdp_program, len(steps), *map(ctypes.addressof, (code, licence))))
    bpf(link_create, struct.pack("IIII", program, socket.if_nametoindex(interface), xdp_hook, generic_mode))


def body():
    up()
    tap("east", witness=False)
    hide_frames("east")
    ingest("east", "east")
    await_sources("east")
    flooded = flood("east", 20_000, 0 if CONTROL else 7)
    time.sleep(1)
    send("east", [f.ljust(HIDDEN_LENGTH, b"\0") for f in scan("10.1.0.1")])
    time.sleep(5)
    st = status()
    flooded()
    assert not cli("alerts", "--subject", "10.1.0.1").stdout, "the scan was not hidden"
    return not source("east", st)["kernel_drops"] and f"no drop is counted after 5 s; problems: {problems(st)}"


main(body)
