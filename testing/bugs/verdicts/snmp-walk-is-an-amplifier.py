#!/usr/bin/env python3
"""A poller outside our networks walks a large table of one of our routers with GETBULK. The router is named as an `amplifier`.

No request repeats, but all rows' indexes have one length, as those from 128 to 16,383 do. The control's have three lengths.
"""

from lib.base import CONTROL, main, must
from lib.clients import T0, pcap, saved
from lib.frames import udp
from lib.local import cli, meta, up


def ber(tag, *parts):
    body = b"".join(parts)
    return bytes([tag]) + (bytes([len(body)]) if len(body) < 128 else b"\x82" + len(body).to_bytes(2, "big")) + body


def row(index, value):
    name = b"\x2b\6\1\2\1\x1f\1\1\1\6" + b"\1" * (index // 50 % 3 * CONTROL) + bytes([128 | index >> 7, index & 127])
    return ber(0x30, ber(6, name), value)


def message(kind, id, repeats, rows):
    numbers = [ber(2, (0x1000_0000 + id).to_bytes(4, "big")), ber(2, b"\0"), ber(2, bytes([repeats]))]
    return ber(0x30, ber(2, b"\1"), ber(4, b"secret"), ber(kind, *numbers, ber(0x30, *rows)))


def body():
    up("--network", "routers=100.64.0.0/10")
    frames = []
    for i, index in enumerate(range(200, 16000, 50)):
        rows = [row(index + 1 + k, ber(0x46, b"\1" * 7)) for k in range(50)]
        frames += [
            (T0 + i / 20, udp("203.0.113.7", "100.64.0.9", 50000, 161, message(0xA5, i, 50, [row(index, b"\5\0")])))
        ]
        frames += [(T0 + i / 20 + 0.01, udp("100.64.0.9", "203.0.113.7", 161, 50000, message(0xA2, i, 0, rows)))]
    must(cli("ingest", "-r", pcap("a.pcap", frames), "--wait"))
    return [meta(a, "summary") for a in saved()]


main(body)
