"""Upgrades from earlier releases, in mid-traffic."""

from collections.abc import Callable
from time import sleep

from registry import case
from rig import ONE_WAY, Rig
from wire import tcp


def kill_and_reinstall(r: Rig, quiet: float) -> None:
    """The wires rest from `quiet` seconds before the kill until the new ingresses capture, so nothing may be lost."""
    r.wires.running = False
    sleep(quiet)
    r.signal("KILL", *r.procs)
    r.reader.kill()
    r.install(r.binary)
    r.has_spools = True
    r.start(*r.keepers, "w1", "w2")
    r.must("keepers", "wait")
    r.follow()
    for tap in r.wires.taps:
        r.ingest(tap, tap)
    sleep(4)
    r.wires.running = True
    r.wires.start(False)


@case("0.6.0")
def upgrade_in_place(r: Rig) -> None:
    r.up(ONE_WAY, real=False)
    r.ingest("spare", "out", "--standby")
    sleep(30)
    r.upgrade("east", "ret", rest=12)
    with r.fault("new rules, and kill a worker"):
        r.must("rules", "apply")
        r.crash(1, "w1")


@case("0.1.0", "0.2.0", "0.3.0", "0.5.0", "0.6.0")
def upgrade_after_kill(r: Rig) -> None:
    r.up(real=False)
    sleep(30)
    with r.fault("upgrade", outage=True, rest=8):
        kill_and_reinstall(r, quiet=3)


@case("0.6.0")
def upgrade_with_spool(r: Rig) -> None:
    r.up(ONE_WAY, real=False)
    sleep(5)
    with r.fault("upgrade in an outage, with one disk empty", outage=True, rest=12):
        r.signal("KILL", *r.keepers, "w1", "w2")
        sleep(6)
        r.install(r.binary)
        for tap in r.wires.taps:
            r.ingest(tap + "2", tap)
        sleep(3)
        r.signal("KILL", "east")
        r.signal("TERM", "out")
        sleep(6)
        r.damage("k2", "empty")
        r.start(*r.keepers, "w1", "w2")
        r.must("keepers", "wait")


@case("0.1.0", "0.2.0", "0.3.0", "0.5.0", "0.6.0")
def logins_across_upgrade(r: Rig) -> None:
    """Fifteen clients have sent USER to the release, and send PASS to this build."""
    r.up("east:east", real=False, period=0, rate=20)
    clients = [f"127.51.{k}.1" for k in range(15)]

    def say(make: Callable[[str, str], bytes]) -> None:
        r.wires.put("east", [make(c, "127.73.0.1") for c in clients])
        sleep(0.05)

    say(lambda c, s: tcp(c, s, 40000, 21, 2, 0))
    say(lambda c, s: tcp(s, c, 21, 40000, 18, 0, 1))
    say(lambda c, s: tcp(s, c, 21, 40000, 24, 1, 1, b"220 hi\r\n"))
    say(lambda c, s: tcp(c, s, 40000, 21, 24, 1, 9, b"USER bob\r\n"))
    sleep(r.wires.random.choice([0, 33]))
    say(lambda c, s: tcp(s, c, 21, 40000, 24, 9, 11, b"331 pw\r\n"))
    with r.fault("upgrade", outage=True):
        kill_and_reinstall(r, quiet=1.5)
    say(lambda c, s: tcp(c, s, 40000, 21, 24, 11, 17, f"PASS p{c:12}\r\n".encode()))
    say(lambda c, s: tcp(s, c, 21, 40000, 24, 17, 31, b"530 no\r\n"))
    sleep(3)
    if not any("bob" in a["alert"]["metadata"]["subject"] for _, a in r.seen):
        r.notes.append("missing: account_guessing bob")
