#!/usr/bin/env python3
"""docs/operations.md: `seine rules apply --dry-run` prints the changes. It prints nothing for a constant that gets the text which
another file's constant has, though the rule will then name other hosts. With `control` it gets another value."""

import os

from lib.base import CONTROL, T, main
from lib.clients import up
from lib.local import cli


def rules(**watched):
    os.makedirs(T + "/rules", exist_ok=True)
    for name, net in watched.items():
        with open(f"{T}/rules/{name}.seine", "w") as file:
            handler = "on flow_started { if server in NET { alert client } }"
            file.write(f"const NET = {net}\nrule {name} {{ {handler} }}\n")
    return ["--rules", T + "/rules"]


def body():
    up("--shards", 8, *rules(a="10.0.0.0/8", b="192.0.2.0/24"))
    r = cli("rules", "apply", "--dry-run", *rules(a="192.0.3.0/24" if CONTROL else "192.0.2.0/24"))
    assert r.returncode == 0, r.stderr
    return not r.stdout and "the dry run shows no change"


main(body)
