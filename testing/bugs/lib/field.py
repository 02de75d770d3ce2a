"""For the scripts from the field: runs captures through `seine detect` and through a cluster."""

import json
import os
import shutil
import subprocess
import tempfile

from . import base
from .base import S as SEINE


def run(*argv, ok=(0,), **more):
    done = subprocess.run([str(it) for it in argv], capture_output=True, text=True, timeout=150, **more)
    if ok and done.returncode not in ok:
        raise RuntimeError(f"{argv} gave {done.returncode}: {done.stderr[-500:]}")
    return done


def parse(text):
    alerts = [json.loads(line) for line in text.splitlines()]
    return sorted(
        (it["alert"]["metadata"]["rule"][0], it["src_ip"], it["alert"]["metadata"]["subject"][0]) for it in alerts
    )


def detect(capture, *flags):
    return parse(run(SEINE, "detect", "-r", capture, *flags).stdout)


def cluster(capture, *flags):
    folder = tempfile.mkdtemp()
    try:
        run(SEINE, "up", "--dir", folder + "/c", "--memory", "512MiB", *flags)
        run(SEINE, "ingest", "--dir", folder + "/c", "-r", capture, "--wait")
        return parse(run(SEINE, "alerts", "--dir", folder + "/c").stdout)
    finally:
        run(SEINE, "down", "--dir", folder + "/c", ok=None)
        shutil.rmtree(folder)


def both(capture, *flags):
    found = {"detect": detect(capture, *flags), "cluster": cluster(capture, *flags)}
    for where, alerts in found.items():
        print(f"{os.path.basename(capture)}, {where}: {len(alerts)} alerts", *alerts[:4], sep="\n    ")
    return list(found.values())


def main(is_faulty):
    """`is_faulty` gets a temporary folder."""
    base.main(lambda: is_faulty(base.T))
