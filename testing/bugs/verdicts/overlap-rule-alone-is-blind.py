#!/usr/bin/env python3
"""Clients send two copies of TCP bytes that disagree. With every other rule disabled, `tcp_overlap` names none of them, and nothing says that it needs
another rule. In `control` `password_guessing` is enabled too."""

from lib.base import CONTROL, S, main, must, sh
from lib.local import meta, parse


def body():
    enabled = ["tcp_overlap"] + ["password_guessing"] * CONTROL
    flags = ["--set=all.enabled=false", *(f"--set={rule}.enabled=true" for rule in enabled)]
    r = must(sh(S, "detect", *flags, "-r", "gen:seed=3,rate=1000,seconds=30,taps=2,tiny"))
    return "tcp_overlap" not in {meta(a, "rule") for a in parse(r.stdout)} and "tcp_overlap names nobody"


main(body)
