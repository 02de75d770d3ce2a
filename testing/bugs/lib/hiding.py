"""An XDP program that drops the frames of one length before any capture sees them."""

import ctypes
import os
import socket
import struct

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
