# All alerts waited for a writer that could never return
**Found by** the checks of the record, the clients and the tools, all three in K13's fix. A new ingress was never chosen:

- after a file of its name, under "Keeping up.";
- after a restore from a copy that was older than the last reload;
- after an upgrade from 0.1.0 whose ingress had not ended its source;
- after a loss of power within seconds of its predecessor's start;
- after the writer died while both mirrors' links were down.

**Cause.** Control waited for any silent writer until a lock in the spool proved it dead. A file and 0.1.0 have no spool, a lock is deleted at a clean end, and its name was not synced.

**Fix.** Control waits only for a writer whose last batch came from a spool, or for a file that is still being read. The folder lists the last 1,024 captures that claimed from it,
and one of those with no lock is dead. A lock is synced. A writer that last said that its link was down gets only 11 s.

A file that was given the name of a running tap ended that tap. Control now refuses it.

The check of the tools then found a restore that still waited, since 0.4.0 kept no such list and a new key makes it unreadable (`restores/tap-waits-after-*`). The folder now also notes the last
session that had a writer. Only a restored cluster names an earlier one, and that writer is not waited for.

**Cost.** One small write at each claim.

**Tests.** `taps/tap-after-a-file-*`, `taps/file-of-a-taps-*`, `taps/standby-never-*`, `restores/tap-waits-for-ever-*`, `taps/power-loss-after-*` and `upgrades/upgrade-from-0.1.0-waits-*`. The simulator missed them
because its sources never change their kind, and its restores have no reload before them.

## A restore that comes with the upgrade
**Found by** the check of the operator's tools. The copy named a writer of 0.4.0 that had since ended in good order. That release kept neither list nor note, so all alerts waited for it.
A later check showed the same with no restore: an ingress of 0.4.0 that restarts in an outage deletes the lock of the one that crashed.

**Tried and undone** (ff1f00c5). An ingress whose folder had an earlier release's saved map asked the journal for the source's mark. If that was made on this very interface, it took its capture for ended.
That mended both cases within one boot. But its check gave a writer and a standby of 0.4.0 a folder each on one interface, and the writer's spooled frames were lost (`upgrades/upgrade-passes-over-*`). A wait that the status names is the lesser harm.

The saved map alone is no proof either: the tap may have moved to another machine, whose ingress is yet to be upgraded and holds frames. 0.4.0's limit of 11 s would lose those too. The folder's
time of change would outlast a reboot, but a failed start or a fast clock would forge it.

**Open.** `upgrades/tap-waits-if-*`.
