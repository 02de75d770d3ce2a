#!/usr/bin/env python3
"""`rules show b` prints nothing, with exit 0, if b shares a line with the rule before it. In `control` it has its own."""

from lib.base import CONTROL, S, T, main, sh


def body():
    rules = [f"rule {name} {{ on login_failed {{ alert client }} }}" for name in "ab"]
    open(T + "/mine.seine", "w").write(("\n" if CONTROL else " ").join(rules) + "\n")
    shown = sh(S, "rules", "show", "b", "--rules", T + "/mine.seine")
    return "rule b" not in shown.stdout and f"exit {shown.returncode}: {shown.stdout!r}"


main(body)
