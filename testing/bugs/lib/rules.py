"""For the scripts on rules: captures with checksums, the reference, and throwaway clusters."""

import json
import os
import signal
import struct
import subprocess as sp
import tempfile

from .base import S as SEINE
from .base import T as TMP
from .base import procs as CHILDREN

T0 = 1799064000
FIN, SYN, RST, PSH, ACK, URG = 1, 2, 4, 8, 16, 32


def start():
    return TMP


def write(name, text):
    with open(f"{TMP}/{name}", "w") as f:
        f.write(text)
    return f"{TMP}/{name}"


def spawn(*a, **k):
    CHILDREN.append(sp.Popen([str(x) for x in a], **k))
    return CHILDREN[-1]


def addr(text):
    import ipaddress

    return ipaddress.ip_address(text).packed


def csum(b):
    return 0xFFFF - (int.from_bytes(b + b"\0" * (len(b) & 1), "big") % 0xFFFF or 0xFFFF)


def pseudo(a, b, proto, n):
    return a + b + struct.pack(">HH", proto, n)


def tcp(a, b, sport, dport, flags, seq=0, ack=0, data=b"", urg=0):
    h = struct.pack(">HHIIBBHHH", sport, dport, seq & 0xFFFFFFFF, ack & 0xFFFFFFFF, 0x50, flags, 65535, 0, urg) + data
    return h[:16] + struct.pack(">H", csum(pseudo(a, b, 6, len(h)) + h)) + h[18:]


def udp(a, b, sport, dport, data=b""):
    h = struct.pack(">HHHH", sport, dport, 8 + len(data), 0) + data
    return h[:6] + struct.pack(">H", csum(pseudo(a, b, 17, len(h)) + h) or 0xFFFF) + h[8:]


def ip(a, b, proto, l4, ttl=64, ident=0, frag=0):
    if len(a) == 16:
        return struct.pack(">IHBB", 6 << 28, len(l4), proto, ttl) + a + b + l4
    h = struct.pack(">BBHHHBBH", 0x45, 0, 20 + len(l4), ident, frag, ttl, proto, 0) + a + b
    return h[:10] + struct.pack(">H", csum(h)) + h[12:] + l4


def ether(packet, vlan=None):
    tag = b"" if vlan is None else struct.pack(">HH", 0x8100, vlan)
    return b"\2\0\0\0\0\1\2\0\0\0\0\2" + tag + (b"\x08\0" if packet[0] >> 4 == 4 else b"\x86\xdd") + packet


class Cap:
    "Times are seconds from `t0`. Frames are written in order of time."

    def __init__(s, path, t0=T0):
        s.path, s.t0, s.frames = path, t0, []

    def frame(s, t, data, length=None):
        s.frames.append((round(t * 1e6), len(s.frames), data, length or len(data)))

    def tcp(s, t, a, b, sport, dport, flags, seq=0, ack=0, data=b"", ttl=64, vlan=None):
        s.frame(t, ether(ip(a, b, 6, tcp(a, b, sport, dport, flags, seq, ack, data), ttl), vlan))

    def udp(s, t, a, b, sport, dport, data=b"", vlan=None):
        s.frame(t, ether(ip(a, b, 17, udp(a, b, sport, dport, data)), vlan))

    def talk(s, t, a, b, sport, dport, lines, step=0.001, close=True, vlan=None):
        "A whole connection. Each line is (whether the client sends it, bytes, maybe a pause before it). Returns its end."
        s.tcp(t, a, b, sport, dport, SYN, 100, vlan=vlan)
        s.tcp(t + step, b, a, dport, sport, SYN | ACK, 500, 101, vlan=vlan)
        t += 2 * step
        s.tcp(t, a, b, sport, dport, ACK, 101, 501, vlan=vlan)
        x, y = 101, 501
        for from_client, data, *pause in lines:
            t += step + sum(pause)
            if from_client:
                s.tcp(t, a, b, sport, dport, PSH | ACK, x, y, data, vlan=vlan)
                x += len(data)
            else:
                s.tcp(t, b, a, dport, sport, PSH | ACK, y, x, data, vlan=vlan)
                y += len(data)
        if close:
            s.tcp(t + step, a, b, sport, dport, FIN | ACK, x, y, vlan=vlan)
            t += 2 * step
            s.tcp(t, b, a, dport, sport, FIN | ACK, y, x + 1, vlan=vlan)
        return t

    def close(s):
        with open(s.path, "wb", 1 << 20) as f:
            f.write(struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 262144, 1))
            for us, _, data, length in sorted(s.frames):
                f.write(struct.pack("<IIII", s.t0 + us // 10**6, us % 10**6, len(data), length) + data)
        return s.path


def parse(text):
    found = [json.loads(line) for line in text.splitlines()]
    for a in found:
        [a["alert"]["metadata"].pop(k, 0) for k in ("log_offset", "saved_at")]
    return found


def canon(alerts):
    return sorted(json.dumps(a, sort_keys=True) for a in alerts)


def detect(*args, program=None, timeout=170):
    r = sp.run([program or SEINE, "detect", *map(str, args)], capture_output=True, text=True, timeout=timeout)
    if r.returncode not in (0, 3):
        raise RuntimeError(f"detect exited with {r.returncode}: {r.stderr[-2000:]}")
    return parse(r.stdout)


class Cluster:
    def __init__(s, *flags, program=None, memory="2GiB"):
        s.dir = tempfile.mkdtemp(dir=TMP) + "/c"
        s.program = program or SEINE
        s.is_up = True
        r = s.run("up", "--memory", memory, *flags)
        if r.returncode:
            raise RuntimeError(r.stderr)

    def run(s, *a, timeout=150):
        return sp.run([s.program, *map(str, a), "--dir", s.dir], capture_output=True, text=True, timeout=timeout)

    def ingest(s, *a, **k):
        return spawn(s.program, "ingest", "--dir", s.dir, *a, **k)

    def pids(s, role=""):
        try:
            return [n["pid"] for n in json.load(open(s.dir + "/nodes.json")) if role in n["role"] and n.get("pid")]
        except OSError:
            return []

    def status(s):
        try:
            return json.loads(s.run("status", "--json").stdout)
        except ValueError:
            return {}

    def alerts(s):
        return parse(s.run("alerts").stdout)

    def logs(s):
        return "".join(open(f"{s.dir}/logs/{n}", errors="replace").read() for n in sorted(os.listdir(s.dir + "/logs")))

    def down(s):
        if s.is_up:
            s.is_up = False
            pids = s.pids()
            try:
                s.run("down", timeout=30)
            except sp.TimeoutExpired:
                for pid in pids:
                    try:
                        os.kill(pid, signal.SIGKILL)
                    except OSError:
                        pass
