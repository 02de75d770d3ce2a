#!/usr/bin/env python3
"""Rule and config files as people save them are misread with no word, or refused with no cause or line.

Each case must give the clean file's alerts, or fail with a message that names the cause. `control` uses the clean form of each.
"""

import os

from lib.base import CONTROL, S, T, main, sh
from lib.clients import T0, detect, ftp, pcap
from lib.local import key, parse

RULE = 'use builtin\nrule watched { on login_failed { if user == "müller" { alert client } } }\n'


def put(name, data):
    os.makedirs(os.path.dirname(f"{T}/{name}"), exist_ok=True)
    open(f"{T}/{name}", "wb").write(data)
    return f"{T}/{name}"


def body():
    a = pcap(
        "a.pcap",
        [x for i in range(25) for x in ftp(T0 + i / 20, "10.7.7.7", 30000 + i, "müller".encode(), b"try%d" % i)],
    )
    config = '[set.all]\nignore_users = ["müller"]\n'
    put("one/a.seine", b"use builtin\n")
    put("two/a.seine", b"use builtin\n")
    put("one/site.seine", RULE.encode())
    put("two/SITE.SEINE", RULE.encode())
    rules, toml = ["--rules", put("r.seine", RULE.encode())], ["--config", put("c.toml", config.encode())]
    cases = [
        ("a rule file in Latin-1", rules, ["--rules", put("l.seine", RULE.encode("latin1"))], ["UTF-8"]),
        ("a config in Latin-1", toml, ["--config", put("l.toml", config.encode("latin1"))], ["UTF-8"]),
        ("a config in UTF-16", toml, ["--config", put("u.toml", config.encode("utf-16"))], ["UTF-"]),
        ("a rule file in UTF-16", rules, ["--rules", put("u.seine", RULE.encode("utf-16"))], ["UTF-"]),
        ("SITE.SEINE in a folder of rules", ["--rules", T + "/one"], ["--rules", T + "/two"], ["SITE.SEINE"]),
        (
            "an ignore list with one name on each line",
            toml,
            ["--set", "all.ignore_users=anonymous\nmüller"],
            ["comma", "line"],
        ),
        ("an ignored user as the alert spells it", toml, ["--set", r"all.ignore_users=m\xc3\xbcller"], ["\\x"]),
        (
            "a misspelt key under [set]",
            toml,
            ["--config", put("m.toml", config.replace("users", "user").encode())],
            ["m.toml:2"],
        ),
    ]
    bad = []
    for name, clean, odd, causes in cases:
        want = sorted(map(key, detect("-r", a, *clean)))
        r = sh(S, "detect", "-r", a, *(clean if CONTROL else odd))
        got = sorted(map(key, parse(r.stdout)))
        is_right = r.returncode == 0 and got == want or any(cause in r.stderr for cause in causes)
        bad += [] if is_right else [name]
        print(
            f"{name}: exit {r.returncode}, {len(got)} alerts for the clean file's {len(want)}; {r.stderr.splitlines()[0][:90].replace(T, '')}"
        )
    return bad


main(body)
