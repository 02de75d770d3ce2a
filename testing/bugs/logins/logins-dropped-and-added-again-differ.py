#!/usr/bin/env python3
"""While a trace that is full of password guessers is read, `rules apply` turns all rules on logins off and on again, three times.

The cluster must raise just the alerts of `detect --receipt`. Some guessers' dialogues span a change, and some span both. `control` changes nothing.
"""

import re
import time

from lib import base
from lib.base import CONTROL, T, main, must, sh, spawn, until
from lib.local import cli, parse, status, up
from lib.reference import difference

TRACE = "gen:seed=41,rate=5k,seconds=20,taps=2,cut,alerts=500"
PAUSES = (0.2, 1.5, 4)


def rules_on_logins():
    names = re.findall(r"^(\w+): ", must(sh(base.S, "rules", "show")).stdout, re.MULTILINE)
    return [it for it in names if "guess" in it or it in ("suspect_login", "password_spraying", "user_enumeration")]


def switch(rules, enabled):
    must(cli("rules", "apply", *[word for it in rules for word in ("--set", f"{it}.enabled={enabled}")]))


def body():
    rules, receipt = rules_on_logins(), T + "/receipt.json"
    up()
    flags = ["-r", TRACE, "--pace", "realtime", "--wait", "--receipt", receipt]
    ingest = spawn("ingest", base.S, "ingest", "--dir", base.D, *flags)
    assert until(lambda: status().get("sources"), 30, 0.1), "the trace has not begun"
    for pause in () if CONTROL else PAUSES:
        time.sleep(2)
        switch(rules, "false")
        time.sleep(pause)
        switch(rules, "true")
    assert ingest.wait(120) == 0, base.log("ingest")
    expected = parse(must(sh(base.S, "detect", "-r", TRACE, "--receipt", receipt)).stdout)
    assert len(expected) > 2000, "too few alerts to prove much"
    missing, extra = difference(expected, parse(must(cli("alerts")).stdout))
    return (missing or extra) and f"{len(missing)} alerts are missing, and {len(extra)} are extra"


main(body)
