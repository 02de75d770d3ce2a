#!/usr/bin/env python3
"""docs/upgrading.md: a new build reads the data of every earlier release, and keeps the cluster's rules.

A rule file that 0.4.0 takes has `define withdrawn`, which is now the name of a field, as is `alike_tries`. No keeper of this build starts on that data.
Renaming the definition with 0.4.0's `rules apply` does not help, since the last 64 versions of the rules must compile.
With `control` the definition has the other name from the start."""

import os

from lib.base import CONTROL, T, must
from lib.operator import NEW, cli, install, main, show, up

OLD = os.environ["SEINE_0_4"]
RULES = """use builtin
define NAME = server in [198.51.100.0/24]
rule old_servers { on attempt_answered { if NAME { alert client, server } } }
"""


def rules(name):
    with open(T + "/site.seine", "w") as file:
        file.write(RULES.replace("NAME", name))
    return file.name


def body():
    up("--rules", rules("is_retired" if CONTROL else "withdrawn"))
    install(NEW)
    if show(cli("upgrade")).returncode == 0:
        return None
    install(OLD)
    must(cli("rules", "apply", "--rules", rules("is_retired")))
    install(NEW)
    return "the upgrade is refused" + ", also after the definition is renamed" * bool(show(cli("upgrade")).returncode)


main(body, OLD)
