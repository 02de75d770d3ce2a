# An interrupted drain held all alerts
**Found by** the check of the operator's tools of 0.7.0.

**How it showed.** `seine upgrade` got SIGTERM, or `seine drain` SIGHUP. Nothing switched, and no alert was saved until somebody cancelled. The same followed the death of the node whose program `seine upgrade` used.

**Cause.** The hold lasted until it was cancelled, so each way out of the command had to cancel. Two did not, and SIGKILL cannot. The old program was run by its node's `/proc` path, which dies with the node.

**Fix.** The hold lapses unless it is renewed. For a release that has no lease, a second process does the work, and keeps that program open. See [A drain is a lease](../a-drain-is-a-lease.md).

**Cost.** One entry in control's log for each look at a drain.

**Tests.** `upgrades/interrupted-drain-holds-all-alerts.py`, `upgrades/killed-command-holds-all-alerts.py`, and the scene `a_drain_lasts_while_it_is_renewed_…`.
