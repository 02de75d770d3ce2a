#!/usr/bin/env python3
"""The cluster still runs the last release ($SEINE_FORMAT_7), and the operator's machine has the new program. A renewal of
k1's credential also rewrites its charter in the new format, so k1 cannot start again. With `control` the old program renews."""

import os
import signal
import time

from lib.base import CONTROL, D, P, must
from lib.operator import NEW, S, end, init, keeper, main, ready, sh, tail, worker


def body():
    init()
    for name in ("k1", "k2", "k3"):
        keeper(name)
    worker("w1")
    ready()
    must(sh(S if CONTROL else NEW, "grant", "--dir", D, "keeper", "k1", "--out", D + "/access/k1"))
    end("k1", sig=signal.SIGTERM)
    keeper("k1")
    time.sleep(3)
    return P["k1"].poll() is not None and tail("k1", 1)


main(body, os.environ["SEINE_FORMAT_7"])
