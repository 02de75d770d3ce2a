#!/usr/bin/env python3
"""docs/upgrading.md: a node that crashes after the install "takes no part until the switch", and before the switch the upgrade can be called off.

k2 of 0.7.0 ($SEINE_FORMAT_8) crashes after the drain, and waits with the new program. The drain is cancelled. Before the old program is back,
k3 restarts too, and rightly refuses its undrained folder. Both are then restarted with 0.7.0, and must join. With `control` k3 does not restart."""

import os
import signal
import time

from lib import operator
from lib.base import CONTROL, P, must, say
from lib.operator import NEW, cli, end, install, keeper, tail, verdict
from lib.operator_rig import machines, time_goes_on, watched_tap

OLD = os.environ["SEINE_FORMAT_8"]


def restart(name):
    end(name)
    keeper(name)
    time.sleep(4)


def body():
    machines("w1", "w2")
    watched_tap()
    install(NEW)
    must(cli("drain", "--with", OLD))
    time.sleep(1)
    restart("k2")
    must(cli("drain", "--with", OLD, "--cancel"))
    assert time_goes_on(20, OLD)
    CONTROL or restart("k3")
    install(OLD)
    for name in ["k2"] if CONTROL else ["k2", "k3"]:
        end(name, sig=signal.SIGTERM)
        keeper(name)
    waited = cli("keepers", "wait", t=20)
    say("time goes on:", time_goes_on(20), verdict(), {name: it.poll() for name, it in P.items()})
    return waited.returncode and f"k2 does not join, and has exited with {P['k2'].poll()}: {tail('k2', 1)}"


operator.main(body, OLD)
