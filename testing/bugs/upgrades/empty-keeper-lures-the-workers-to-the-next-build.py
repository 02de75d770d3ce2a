#!/usr/bin/env python3
"""docs/upgrading.md: a node that restarts after the install "takes no part until the switch", and others follow "when most keepers have switched".

The next build is installed, and nothing is drained. k3 gets a new disk, and so comes back empty with the installed program. k2 is then paused for 3 s.
Alerts must go on once it is back, since most keepers still run the old build. With `control` k3 keeps its disk."""

import shutil
import signal
import time

from lib import operator
from lib.base import CONTROL, P, T, say
from lib.local import cli, headline
from lib.operator import NEW, end, install, keeper
from lib.operator_rig import machines, next_build, time_goes_on, watched_tap


def body():
    machines("w1", "w2")
    watched_tap()
    install(next_build())
    end("k3")
    CONTROL or shutil.rmtree(T + "/data/k3")
    keeper("k3")
    time.sleep(4)
    assert time_goes_on(20, NEW)
    P["k2"].send_signal(signal.SIGSTOP)
    time.sleep(3)
    P["k2"].send_signal(signal.SIGCONT)
    goes_on = time_goes_on(25, NEW)
    say(headline(cli("status", program=NEW)))
    return not goes_on and "no alert is saved in 25 s, though most keepers run the old build"


operator.main(body)
