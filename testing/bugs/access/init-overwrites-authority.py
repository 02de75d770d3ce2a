#!/usr/bin/env python3
"""`seine init` and `seine up` silently replace an authority.pem, which every credential and storage key comes from, if cluster.json is not beside it.

An operator has kept authority.pem and charter.json. `seine grant` on that folder fails, and its message advises `seine init`. The authority must
survive that. With `control` the folder has its cluster.json too."""

import os

from lib.base import CONTROL, D, T
from lib.operator import cli, init, main, show


def body():
    init()
    authority = open(D + "/authority.pem").read()
    if not CONTROL:
        os.remove(D + "/cluster.json")
    show(cli("grant", "keeper", "k1", "--out", T + "/k1"))
    show(cli("init", "--keeper", "k1=127.0.0.1:7400"))
    return open(D + "/authority.pem").read() != authority and "authority.pem has been replaced"


main(body)
