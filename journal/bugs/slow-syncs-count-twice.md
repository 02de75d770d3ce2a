Only slow disks [still use](../what-a-keeper-can-know.md#the-end-of-a-sync) this design.

# A slow disk's syncs counted twice
**Found by** the check of the fix for [J7](j7-torn-sectors-and-empty-founders.md): `delay/slow-syncs-make-alerts-late.py`.

**How it showed.** With syncs of 80 ms, alerts took 2.3 s against 1.7 s in 0.4.0.

**Cause.** Each commit first synced the copy of the log's last block, and then the log.

**Fix.** The copy that the next append needs is written on a second thread while the log is being synced. The append under way still needs its own copy, so two files take
turns. Writing one copy after the sync would still hold up a commit that follows at once.

**Cost.** One more small file for each replica, and a short-lived thread for each sync. The CPU that this takes was not measured.

**Tests.** `an_append_after_a_sync_waits_for_no_copy`. `a_torn_sector_loses_no_entry_that_was_synced` now also tears the log and the copy at once.
