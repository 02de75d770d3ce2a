#!/usr/bin/env python3
"""Rules whose text has megabytes take a keeper past its memory limit, and each change of them takes more.

The rules hold 600,000 user names in mixed case, which cannot be held as a list. Each node has `--memory 400MiB`. There is no fault
and no traffic. `rules apply --set` changes one threshold of another rule ten times. With `control` there are 200 names.
"""

from lib.base import CONTROL, T, main, must
from lib.local import N, cli, up

LIMIT_MIB = 400


def peak_mib(node):
    return int(open(f"/proc/{node['pid']}/status").read().split("VmHWM:")[1].split()[0]) >> 10


def body():
    names = ",\n".join(f'"User{n:07}"' for n in range(200 if CONTROL else 600_000))
    rule = "rule watched { on login_succeeded { if user in names { alert client, user } } }"
    open(T + "/site.seine", "w").write(f"use builtin\nconst names = [{names}]\n{rule}\n")
    up("--rules", T + "/site.seine", memory=f"{LIMIT_MIB}MiB")
    for change in range(1, 11):
        must(cli("rules", "apply", "--set", f"nxdomain_burst.threshold={200 + change}"))
        peaks = {name: peak_mib(node) for name, node in N.items() if "keeper" in name}
        print("peaks in MiB:", peaks)
        if max(peaks.values()) > LIMIT_MIB:
            return f"a keeper passed {LIMIT_MIB} MiB at change {change}"


main(body)
