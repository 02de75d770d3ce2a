# Files ingested after a restore saved dropped alerts again
**Found by** the check of [an earlier fix](restore-with-retention-drops-new-alerts.md), on real processes.

**How it showed.** 56 of one scanner's 128 alerts were saved a second time. With a backup of format 6, all that retention had dropped were.

**Cause.** An incident kept only its last 64 keys for each rule, and format 6 none.

**Fix.** The view keeps a digest of every retained alert's key and of the last million dropped ones, whoever their actors are, and a backup has them.
Where keys are missing, an incident still has the nanosecond of its first attempt. An alert that tells of that attempt is a repeat, and shows that the same frames are being read. The log notes that,
and takes that rule's other alerts on that actor, in the time that the backup had dropped, for repeats too. To do so without that sign was rejected, since it loses another capture's alerts.

**What cannot be told.** With no keys, and files that begin after an actor's first attempt, a repeat looks like a new alert from another tap. It is saved.
If the old files are read together with a new capture of the same actor and time, that one's alerts pass for repeats.

**Cost** (reckoned). 8 bytes of memory and backup for each of those keys, and up to 8 MB in a snapshot. A restored cluster keeps up to 16 MB more.

**Tests.** `a_restored_log_knows_each_of_an_actors_many_dropped_alerts_…` and `without_keys_only_an_actors_first_alert_…`. The script said `56 of 128 alerts were saved a second time`.
With the keys switched off, the first test finds `8999` new alerts, not 0.
