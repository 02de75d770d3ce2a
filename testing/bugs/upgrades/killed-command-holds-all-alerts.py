#!/usr/bin/env python3
"""docs/upgrading.md: time goes on if the command that drains is killed.

`seine drain`, or with `down` or `upgrade` that command, is killed with its whole process group while its drain is under way.
The cluster runs this build, or with `0.7` or `0.6` that release. With `node`, the node whose program it uses is killed instead.
Alerts must be saved within 10 s, under either build. With `control` nothing is killed, and a drain is cancelled."""

import os
import signal
import sys

from lib import base, local, operator
from lib.base import CONTROL, D, say, spawn, until
from lib.operator import NEW, cli, install, status
from lib.operator_rig import kinds, next_build, time_goes_on, watched_tap

VERB = next((it for it in ("down", "upgrade") if it in sys.argv), "drain")
RELEASES = {"0.6": "SEINE_FORMAT_7", "0.7": "SEINE_FORMAT_8"}
RUNNING = next((os.environ[name] for word, name in RELEASES.items() if word in sys.argv), NEW)


def is_held():
    now = status(program=RUNNING)
    return now.get("drain") or any(it["name"] == "~upgrade" for it in now.get("sources", []))


def body():
    operator.up("--keepers", 3)
    watched_tap()
    if RUNNING != NEW:
        install(NEW)
    elif VERB == "upgrade":
        install(next_build())
    flags = ["--with", RUNNING] * (VERB == "drain" and RUNNING != NEW)
    local.sig("STOP", "worker-1"), local.sig("STOP", "worker-2")
    command = spawn("command", base.S, VERB, "--dir", D, *flags, start_new_session=True)
    assert until(is_held, 20, 0.02), "no drain begins"
    assert command.poll() is None
    if "node" in sys.argv:
        local.sig("KILL", "keeper-1")
    elif not CONTROL:
        os.killpg(command.pid, signal.SIGKILL)
    local.sig("CONT", "worker-1"), local.sig("CONT", "worker-2")
    say("it has exited with", command.wait(90), base.log("command"))
    if CONTROL:
        cli("up") if VERB == "down" else VERB == "drain" and cli("drain", "--cancel", *flags)
    has_switched = command.returncode == 0 and VERB == "upgrade"
    goes_on = time_goes_on(30 if has_switched else 10, base.S if has_switched else RUNNING)
    return not goes_on and f"no alert is saved, and the status lists {kinds(status(program=RUNNING))}"


operator.main(body, RUNNING)
