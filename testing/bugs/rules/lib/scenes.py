"""Traffic and rules that several scripts here use."""

import struct
import time
from pathlib import Path
from subprocess import PIPE

from lib.rig import SYN, addr, ether, ip, tcp, udp

PCAP_HEADER_BYTES = 24
SCANNER, CLIENT, SERVER = addr("198.51.100.7"), addr("198.51.100.8"), addr("203.0.113.5")
MIRROR, COLLECTOR = addr("192.0.2.1"), addr("192.0.2.2")
ON_HELLO = "rule hello { on tls_hello { alert client, name } }\n"
ON_FAILURE = "rule failed { on login_failed { alert client, client_port, user } }\n"


def named(alerts):
    "Each alert's rule and subject."
    return sorted((a["alert"]["metadata"]["rule"][0], a["alert"]["metadata"]["subject"][0]) for a in alerts)


def hello(name, size):
    "A ClientHello whose name comes after `size` bytes of padding."
    names = struct.pack(">HHHBH", 0, len(name) + 5, len(name) + 3, 0, len(name)) + name
    extensions = struct.pack(">HH", 21, size) + bytes(size) + names
    body = b"\3\3" + bytes(range(32)) + b"\0\0\2\x13\1\1\0" + struct.pack(">H", len(extensions)) + extensions
    message = b"\1" + len(body).to_bytes(3, "big") + body
    return b"\x16\3\1" + struct.pack(">H", len(message)) + message


def ftp_refusal(user, password):
    "The lines of a refused login, for `Cap.talk`."
    lines = [b"220 Ready", b"USER " + user, b"331 Password", b"PASS " + password, b"530 Login incorrect."]
    return [(nth % 2 == 1, line + b"\r\n") for nth, line in enumerate(lines)]


def sweep(client=SCANNER, count=100, net="203.0.113.%d"):
    "SYNs to port 23 of so many hosts, as IP packets."
    servers = [addr(net % (nth + 1)) for nth in range(count)]
    return [ip(client, server, 6, tcp(client, server, 40000, 23, SYN)) for server in servers]


def vxlan(packet, port=4789):
    "The UDP datagram that takes it from the mirror to the collector."
    return udp(MIRROR, COLLECTOR, 50000, port, b"\x08\0\0\0\0\0\1\0" + ether(packet))


def ssh(client, server, cipher, sizes):
    """The lines of an SSH connection, for `Cap.talk`. After the handshake come segments of these sizes, such as
    `>84 <52+2000`, where `>` is the client's and `+` gives the milliseconds before it."""

    def record(kind, length, start=b""):
        return struct.pack(">IBB", length, 4, kind) + start.ljust(length - 2, b"\7")

    names = [b"curve25519-sha256", b"ssh-ed25519", cipher.encode()]
    offer = bytes(16) + b"".join(struct.pack(">I", len(name)) + name for name in names)
    opening = [
        f"SSH-2.0-{client}\r\n".encode(),
        f"SSH-2.0-{server}\r\n".encode(),
        record(20, 1500, offer),
        record(20, 1076, offer),
        record(30, 44),
        record(31, 188) + record(21, 12) + b"\7" * 316,
        record(21, 12),
    ]
    lines = [(nth % 2 == 0, data) for nth, data in enumerate(opening)]
    for word in sizes.split():
        size, _, pause = word[1:].partition("+")
        lines.append((word[0] == ">", b"\xa5" * int(size), int(pause or 0) / 1000))
    return lines


def ingested(cluster, *flags):
    "Its alerts, once it has taken this input."
    done = cluster.run("ingest", *flags, "--wait")
    assert done.returncode in (0, 3), done.stderr
    return named(cluster.alerts())


def across_changes(cluster, caps, changes):
    """The cluster's alerts and receipt, once one pipe has brought these captures. Between each two comes a change: the
    flags of a `rules apply`, or None."""
    receipt = cluster.dir + "/receipt"
    ingest, sent = cluster.ingest("-r", "tap=-", "--wait", "--receipt", receipt, stdin=PIPE), 0
    for cap, change in zip(caps, [*changes, None], strict=True):
        ingest.stdin.write(Path(cap.close()).read_bytes()[PCAP_HEADER_BYTES if sent else 0 :])
        ingest.stdin.flush()
        sent += len(cap.frames)
        deadline = time.time() + 20
        while cluster.status()["packets"]["accepted"] < sent:
            assert time.time() < deadline
        assert not change or cluster.run("rules", "apply", *change, timeout=20).returncode == 0
    ingest.stdin.close()
    assert ingest.wait(20) == 0
    return named(cluster.alerts()), receipt
