#!/usr/bin/env python3
"""An address that is pasted with the punctuation around it finds no alert, and gives no error.
With `control`, it is typed alone."""

from lib.base import CONTROL, main
from lib.clients import ingest, pcap, saved, scans, up
from lib.local import cli


def body():
    up("--keepers", 1)
    ingest("-r", pcap("scan.pcap", scans(0, 2)), "--wait", quiet=True)
    ip = saved()[0]["src_ip"]
    pasted = [f"({ip}).", f'"{ip}".', f"{ip}?", f"src_ip={ip}", f"{ip}\u200b", f"address_scan\u00a0{ip}", "10.1.0.x"]
    answers = {text: cli("alerts", "--subject", text) for text in ([ip] if CONTROL else pasted)}
    missed = [text for text, r in answers.items() if r.returncode == 0 and not r.stdout]
    return missed and f"no alert and no error for {missed}"


main(body)
