# Calling an upgrade off held alerts, or withheld scans
**Found by** the check of the operator's tools of 0.7.0.

**How it showed.** The manual cancelled the drain after 0.6.0 was back, which has no such command. A cancelled drain of 0.6.0 withheld scans with an ACK after each SYN for 600 s. And 0.6.0 refused the shipped config, for its empty `[archive]`.

**Cause.** The order of the steps. 0.6.0 takes a sealed source for a file that was cut short, and doubts handshakes until it returns.

**Fix.** The manual cancels first. After the seal, the stand-in returns with an empty capture. The section is commented out.

An empty capture with no seal was tried first. 0.6.0 then expects the source again, and time stays held.

**Cost.** The doubt still covers the time that was held, since 0.6.0 lets time go on at the seal. In a trial with a hold of 2 s it was 2 s.

**Tests.** `upgrades/calling-off-by-the-manual-*`, `upgrades/called-off-upgrade-withholds-scans-*` and `upgrades/earlier-program-refuses-the-shipped-config.py`.
