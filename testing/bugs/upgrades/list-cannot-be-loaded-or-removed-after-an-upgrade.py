#!/usr/bin/env python3
"""A cluster of the release 6cdc6deb ($SEINE_FORMAT_6) has the built-in rules and no list. After `seine upgrade`, the first load of
`threats` is refused for counts that cannot exist. With `remove` it has the list, and that cannot be removed. With `control` it is new."""

import os
import sys

from lib.base import CONTROL, T, must
from lib.operator import NEW, cli, install, main, up


def body():
    up("--shards", 16)
    with open(T + "/feed", "w") as file:
        file.write("198.51.100.7\n")
    change = ["load", "threats", T + "/feed"]
    if "remove" in sys.argv:
        must(cli("lists", *change))
        change = ["remove", "threats"]
    install(NEW)
    must(cli("upgrade"))
    result = cli("lists", *change)
    return result.returncode and result.stderr.strip()


main(body, None if CONTROL else os.environ["SEINE_FORMAT_6"])
