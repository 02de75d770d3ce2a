# `seine down` skipped its drain
**Found by** the check of the promises of 0.7.0, and a review of its design.

**How it showed.** Once control's lead had gone away and come back, each `seine down` said "not drained". So did one after a new program had been installed, and it had by then killed the last copies of the old one. The next build refused the data.

**Cause.** The leader took a drain from another era than its own for a restart, but a replica begins an era only the first time that it leads. And `down` did not drain another build at all.

**Fix.** No era is compared: the drain is a lease, which `seine up` ends. For another build, `down` drains through a node's program as `upgrade` does, and stops nothing if that fails. See [A drain is a lease](../a-drain-is-a-lease.md).

**Cost.** Nodes that are started by hand after `seine down` hold time for 5 s. An earlier release that is started again after this build's `down` holds it until `seine drain --cancel`, which `down` says.

**Tests.** `upgrades/down-skips-its-drain-after-an-election.py` and `upgrades/down-after-an-install-leaves-no-way-up.py`.
