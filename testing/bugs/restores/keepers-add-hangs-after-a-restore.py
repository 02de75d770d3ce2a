#!/usr/bin/env python3
"""`seine keepers add` names the new keeper by counting those that control knows. After a restore that count can give the name of one that runs,
and the command then starts nothing and never returns. Here keeper-4 is added and removed after the copy, and keeper-5 stays.
All data folders are emptied, as docs/operations.md says. With `control` there is no restore."""

import shutil

from lib.base import CONTROL, D, T, must
from lib.local import nodes
from lib.operator import cli, main, sh, show, status, until, up


def body():
    up("--shards", 16)
    must(cli("down"))
    must(sh("cp", "-a", D + "/data", T + "/copy"))
    up()
    for words in (["add"], ["add"], ["remove", "keeper-4"]):
        must(cli("keepers", *words))
    must(cli("down"))
    if not CONTROL:
        shutil.rmtree(D + "/data")
        must(sh("cp", "-a", T + "/copy", D + "/data"))
    up()
    assert until(lambda: any(k["name"] == "keeper-5" for k in status()["keepers"]))
    before = len(nodes())
    added = show(cli("keepers", "add", t=20))
    return (added.returncode or len(nodes()) == before) and "keepers add starts no keeper, and does not return"


main(body)
