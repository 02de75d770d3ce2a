#!/usr/bin/env python3
"""docs/upgrading.md: an upgrade from the last release loses no frame and no verdict, and counts none twice.

Two taps carry 50,000 frames a second, and logins of several kinds that are under way at every moment. Each client fails once and
then gets in. The steps are those for one machine. With `machines` they are those for several, and with `twice` the drain is first
called off, and then left as by a kill. With `undrained` the keepers first restart with no drain, which they must refuse in such a way
that the old program can still drain them. With `told` they are told to go on without, which the status must name. With `control` nothing is upgraded.
The release is 0.6.0, or with `0.7` that one, and then with the flow history on."""

import json
import os
import signal
import sys
import threading
import time

from lib import base, operator
from lib.base import CONTROL, log, must, stop, until
from lib.live import await_sources, flood, ingest, problems
from lib.local import meta, status
from lib.operator import NEW, cli, install
from lib.rules import Cap, addr, write
from lib.rules_scenes import SERVER, ssh
from lib.taps import counts, send, tap

FROM_0_7 = "0.7" in sys.argv
OLD, KEEPERS, TAPS = os.environ[f"SEINE_FORMAT_{7 + FROM_0_7}"], ["k1", "k2", "k3"], ["east", "west"]
UNDRAINED, TOLD, TWICE = "undrained" in sys.argv, "told" in sys.argv, "twice" in sys.argv
MACHINES = "machines" in sys.argv or UNDRAINED or TOLD or TWICE
TOLD or os.environ.pop("SEINE_NO_DRAIN")
RULES = """
rule failed {
    table tries[addr]: counter within 1h
    on login_failed { tries[client].add()  alert client, tries[client].count }
}
rule entered {
    table logins[addr]: counter within 1h
    on login_succeeded { logins[client].add()  alert client, logins[client].count }
}"""
REQUEST = b"GET / HTTP/1.1\r\nHost: a.example\r\nAuthorization: Basic %s\r\n\r\n"
HTTP = [(True, REQUEST % b"Ym9iOnB3"), (False, b"HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n")]
HTTP += [(True, REQUEST % b"Ym9iOnB4"), (False, b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")]
FTP = [b"220 Ready", b"USER bob", b"331 Password", b"PASS a", b"530 Login incorrect.", b"USER bob", b"331 Password"]
FTP = [(nth % 2 == 1, line + b"\r\n") for nth, line in enumerate([*FTP, b"PASS b", b"230 Welcome"])]
SIZES = ">44 <44 >60 <52 >148 <52 >148 <28 >112 <628 <44 >400 <108"
SSH = ssh("OpenSSH_9.2", "OpenSSH_9.2", "chacha20-poly1305@openssh.com", SIZES)
# The port, the lines, and how many of the first frames no tap sees. Builds differ most in how long they wait for those.
KINDS = [(80, HTTP, 0), (80, HTTP, 3), (21, FTP, 0), (21, FTP, 1), (2121, FTP, 0), (22, SSH, 0)]
clients, enough = [], threading.Event()


def logins():
    """A client begins every 10 ms, and has a frame every 50 ms."""
    due, tick, began = {}, 0, time.time()
    while (due or not enough.is_set()) and not stop.wait(max(0, began + tick / 100 - time.time())):
        if not enough.is_set():
            (port, lines, unseen), talk = KINDS[tick // 2 % len(KINDS)], Cap("")
            clients.append(f"198.18.{tick // 250}.{1 + tick % 250}")
            talk.talk(0, addr(clients[-1]), SERVER, 40000, port, lines)
            for nth, (_, _, frame, _) in enumerate(talk.frames[unseen:]):
                due.setdefault(tick + 5 * nth, []).append((TAPS[tick % 2], frame))
        for name, frame in due.pop(tick, []):
            send(name, [frame])
        tick += 1


def start(rules):
    if not MACHINES:
        return operator.up("--rules", rules, *["--history", "1d"] * FROM_0_7)
    operator.init(3, "--rules", rules)
    [operator.keeper(k) for k in KEEPERS], operator.worker("w1"), operator.worker("w2")
    operator.ready()


def restart():
    operator.end(*KEEPERS, sig=signal.SIGTERM)
    [operator.keeper(k) for k in KEEPERS]


def switch(ingress):
    install(NEW)
    ingress.send_signal(signal.SIGHUP)
    assert until(lambda: "is capturing" in log("ingest"), 30, 0.1), log("ingest")
    if not MACHINES:
        return operator.show(must(cli("upgrade")))
    if TWICE:
        must(cli("drain", "--with", OLD))
        held_at = status(program=OLD)["horizon_ns"]
        must(cli("drain", "--with", OLD, "--cancel"))
        assert until(lambda: status(program=OLD)["saved_ns"] > held_at, 20, 0.1), "time does not go on"
        must(base.sh(OLD, "expect", "~upgrade", "--dir", base.D))
        must(base.sh(OLD, "reshape", "--tune", "checkpoint_after_ms=250", "--dir", base.D))
    if UNDRAINED:
        restart()
        assert until(lambda: any("run `seine drain`" in log(k) for k in KEEPERS), 20, 0.1), "no keeper refuses"
        install(OLD)
        restart()
        must(cli("keepers", "wait"))
        install(NEW)
    if not TOLD:
        operator.show(must(cli("drain", "--with", OLD)))
    restart()
    must(cli("keepers", "wait"))


def recorded():
    lines = cli("flows", "--host", "198.18.0.0/16", "--json").stdout.splitlines()
    return {end for it in map(json.loads, lines) for end in (it["src_ip"], it["dest_ip"]) if end.startswith("198.18.")}


def body():
    start(write("logins.seine", RULES))
    tap(*TAPS, witness=False, mtu=9000)
    ingress = ingest("ingest", *TAPS)
    await_sources(*TAPS)
    floods = [flood(name, 25_000, 25, number=nth) for nth, name in enumerate(TAPS)]
    (sender := threading.Thread(target=logins)).start()
    time.sleep(5)
    CONTROL or switch(ingress)
    time.sleep(3)
    enough.set(), sender.join(), [wait() for wait in floods]
    ended = time.time()
    assert until(lambda: status().get("saved_ns", 0) > (ended + 2) * 1e9, 60, 0.2), operator.verdict()
    last = status()
    saved = {(meta(a, "rule"), meta(a, "subject")) for a in operator.alerts()}
    planted = {(rule, f"{client} 1") for rule in ("failed", "entered") for client in clients}
    lost, false = sorted(planted - saved), sorted(saved - planted)
    unaccepted = {name: it for name, it in counts(last, TAPS).items() if it["sent"] != it["accepted"]}
    base.say(f"{len(planted)} verdicts, {len(lost)} lost, {len(false)} false; {counts(last, TAPS)}; {problems(last)}")
    is_named = "upgrade_undrained" in problems(last)
    if TOLD:
        must(cli("acknowledge"))
        return unaccepted or (not is_named or "upgrade_undrained" in problems()) and "the status is wrong"
    is_recorded = FROM_0_7 and not MACHINES
    unrecorded = is_recorded and not until(lambda: recorded() == set(clients), 90, 3)
    broken = [
        unrecorded and f"{len(set(clients) - recorded())} clients have no record",
        lost and f"{len(lost)} verdicts are lost: {lost[:3]}",
        false and f"{len(false)} verdicts are false: {false[:3]}",
        unaccepted and f"frames are lost: {unaccepted}",
        is_named and "it was not drained",
        sorted(it["name"] for it in last["sources"]) != TAPS and "the sources are others",
        last["tuning"]["checkpoint_after_ms"] != 30_000 and "the checkpoints' period has changed",
        not TWICE and last["absences"] and f"a source is missed: {last['absences']}",
    ]
    return [it for it in broken if it]


operator.main(body, OLD)
