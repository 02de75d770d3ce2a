#!/usr/bin/env python3
"""docs/operations.md: `seine rules apply --dry-run` prints the changes. If a template, a definition or a constant outside the rule's
braces has changed, it prints nothing at all, though the rule will then name other hosts. With `control` the same change is in the rule."""

from lib.base import CONTROL, T, main
from lib.clients import up
from lib.local import cli


def rules(watched):
    handler = f"on flow_started {{ if server in {watched} {{ alert client }} }}"
    text = f"rule watch {{ {handler} }}" if CONTROL else f"template t {{ {handler} }}\nrule watch {{ use t }}"
    open(T + "/site.seine", "w").write(text + "\n")
    return ["--rules", T + "/site.seine"]


def body():
    up("--shards", 16, *rules("10.0.0.0/8"))
    r = cli("rules", "apply", "--dry-run", *rules("192.0.2.0/24"))
    assert r.returncode == 0, r.stderr
    print(repr(r.stdout + r.stderr))
    return not r.stdout and "the dry run shows no change"


main(body)
