"""Plain frames, with no checksums, and captures of them."""

import socket
import struct

HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)


def ip4(src, dst, proto, body):
    header = struct.pack(">BBHHHBBH", 0x45, 0, 20 + len(body), 0, 0, 64, proto, 0)
    return b"\2" * 6 + b"\4" * 6 + b"\x08\0" + header + socket.inet_aton(src) + socket.inet_aton(dst) + body


def frame(src, dst, sport, dport, flags, seq=1, ack=0, data=b""):
    return ip4(src, dst, 6, struct.pack(">HHIIBBHHH", sport, dport, seq, ack, 0x50, flags, 9999, 0, 0) + data)


def udp(src, dst, sport, dport, data=b""):
    return ip4(src, dst, 17, struct.pack(">HHHH", sport, dport, 8 + len(data), 0) + data)


def ping(src, dst, kind):
    return ip4(src, dst, 1, struct.pack(">BBHHH", kind, 0, 0, 1, 1))


def records(timed):
    return b"".join(struct.pack("<IIII", *divmod(round(t * 1e6), 10**6), len(p), len(p)) + p for t, p in timed)


def pcap(path, timed):
    with open(path, "wb") as file:
        file.write(HEADER + records(timed))
    return path
