#!/usr/bin/env python3
"""A rules folder does not load while Emacs edits one of its files, or after a copy from a Mac (docs/rules.md#files).

Hidden files are read too, though `*.seine` does not match them in a shell: Emacs' lock `.#site.seine` is a dangling link,
and `._site.seine` is binary. A hidden `.old.seine` is applied in silence. In `control` there is no such file.
"""

import os

from lib.base import CONTROL, S, T, main, sh


def body():
    wrong = []
    for name, make in {
        ".#site.seine": lambda path: os.symlink("me@host.123:1", path),
        "._site.seine": lambda path: open(path, "wb").write(b"\0\5\x16\7\0\2\0\0Mac OS X \xb0"),
        ".old.seine": lambda path: open(path, "w").write("set port_scan.threshold = 999\n"),
    }.items():
        os.mkdir(folder := f"{T}/{len(os.listdir(T))}")
        open(folder + "/site.seine", "w").write("use builtin\n")
        CONTROL or make(f"{folder}/{name}")
        run = sh(S, "rules", "show", "--rules", folder)
        if run.returncode or "port_scan.threshold=25\n" not in run.stdout:
            wrong.append(f"{name}: {run.stderr.strip() or 'applied'}")
    return wrong


main(body)
