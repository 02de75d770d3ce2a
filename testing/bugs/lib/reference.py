"""Holds a cluster's alerts against those of `seine detect` on tcpdump's capture of the same taps."""

import collections
import re
import signal

from . import base
from .base import T, log, say, sh
from .local import key, parse
from .taps import sent, witnesses


def stop_witnesses():
    """Returns how many frames each has captured."""
    for witness in witnesses.values():
        witness.send_signal(signal.SIGINT)
        witness.wait()
    return {n: int(found[1]) for n in witnesses if (found := re.search(r"(\d+) packets? captured", log("dump-" + n)))}


def whole_captures():
    """Stops the witnesses, which must have every frame that was sent. Returns their taps."""
    assert stop_witnesses() == {n: sent[n] for n in witnesses}, "tcpdump lost frames"
    return list(witnesses)


def detect(taps, flags=(), program=None):
    alerts = parse(
        sh(program or base.S, "detect", *flags, *[w for n in taps for w in ("-r", f"{n}={T}/{n}.pcap")]).stdout
    )
    assert alerts, "the reference has no alert"
    return alerts


def difference(reference, saved, only=None):
    """The reference's keys that the log lacks, and the other way round. `only` names the rules that count."""
    want, got = (collections.Counter(k for k in map(key, it) if not only or k[0] in only) for it in (reference, saved))
    missing, extra = sorted(want - got), sorted(got - want)
    say(
        f"reference {want.total()}, log {got.total()}, missing {len(missing)} {missing[:2]}, extra {len(extra)} {extra[:2]}"
    )
    return missing, extra
