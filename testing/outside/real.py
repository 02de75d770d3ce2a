"""Real clients and servers on the loopback of a namespace of their own. Every frame is mirrored to standard output."""

import itertools
import socket
import struct
import subprocess as sp
import sys
import threading
import time
from pathlib import Path

SO_RCVBUFFORCE = 33


def run(command: str) -> None:
    sp.run(command.split(), stdout=sp.DEVNULL, stderr=sp.DEVNULL)


def clients() -> None:
    time.sleep(2)
    for i in itertools.count(1):
        n = 1 + i % 250
        run(f"curl -s -m3 --interface 127.60.{n}.1 http://127.70.0.1:8080/")
        run(f"curl -s -m3 --interface 127.60.{n}.1 ftp://alice:right@127.70.0.2/")
        run(f"dig -b 127.60.{n}.1 +tries=1 +time=1 @127.70.0.3 www.good.test")
        if i % 4 == 1:
            run(f"nmap -n -Pn -sS -e lo -S 127.50.{n}.1 -p 100-160 127.71.{n}.1")
        if i % 4 == 3:
            run(f"nmap -n -Pn -sX -e lo -S 127.50.{n}.1 -p 100-160 127.71.{n}.1")
        if i % 8 == 2:
            run(f"hydra -I -l user{i} -P words -t 2 ftp://127.72.{n}.1")
        if i % 8 == 6:
            run(
                f"dig -b 127.50.{n}.1 +tries=1 +time=1 @127.70.0.3 " + " ".join(f"xkqzjw{i}v{k}.com" for k in range(60))
            )
        time.sleep(2)


run("ip link set lo mtu 1500 up")
run("ethtool -K lo tso off gso off gro off")
Path("words").write_text("".join(f"guess{k}\n" for k in range(24)))
Path("www").mkdir(exist_ok=True)
FTP = (
    "from pyftpdlib import authorizers as a, handlers as h, servers as s; u=a.DummyAuthorizer(); u.add_user('alice','right','www');"
    "h.FTPHandler.authorizer=u; h.FTPHandler.auth_failed_timeout=0.01; h.FTPHandler.max_login_attempts=8; s.FTPServer(('',21),h.FTPHandler).serve_forever()"
)
for server in (
    [sys.executable, "-c", FTP],
    [sys.executable, *"-m http.server -d www -b 127.70.0.1 8080".split()],
    "dnsmasq -k -C /dev/null -x dns.pid -R -h -z -a 127.70.0.3 --local=/com/ --address=/good.test/127.70.0.1".split(),
):
    sp.Popen(server, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
mirror = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x0800))
mirror.bind(("lo", 0))
mirror.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
threading.Thread(target=clients, daemon=True).start()
while True:
    frame = b"\2" * 6 + b"\4" * 6 + mirror.recv(65536)[12:]
    sys.stdout.buffer.write(struct.pack("<I", len(frame)) + frame)
    sys.stdout.buffer.flush()
