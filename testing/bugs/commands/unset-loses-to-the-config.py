#!/usr/bin/env python3
"""`rules apply --config F --unset NAME` exits with 0 and keeps the setting, if F has it. A flag must beat the file. `control` gives no config."""

from lib.base import CONTROL, T, must
from lib.operator import alerts, cli, main, scans_file, show, up


def body():
    config = T + "/seine.toml"
    open(config, "w").write('[set.address_scan]\nignore_clients = ["10.1.0.1"]\n')
    up("--config", config)
    r = show(
        cli("rules", "apply", *([] if CONTROL else ["--config", config]), "--unset", "address_scan.ignore_clients")
    )
    must(cli("ingest", "-r", "s=" + scans_file("a", 1, 1, 1700000000), "--wait"))
    if r.returncode == 0 and not alerts():
        return "the scanner is still ignored"


main(body)
