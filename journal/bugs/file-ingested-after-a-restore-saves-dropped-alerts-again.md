# Files ingested after a restore saved dropped alerts again
**Found by** the check of [an earlier fix](restore-with-retention-drops-new-alerts.md), on real processes.

**How it showed.** 56 of one scanner's 128 alerts were saved a second time. With a backup of format 6, all that retention had dropped were.

**Cause.** An incident kept only its last 64 keys for each rule, and format 6 none.

**Fix.** The view keeps a digest of every retained alert's key and of the last million dropped ones, whoever their actors are, and a backup has them.
Where keys are missing, an incident still has the nanosecond of its first attempt. An alert that tells of that attempt is a repeat.

**Failed attempt.** That alert was taken as a sign that the same frames were being read, and the rule's other alerts on that actor, in the time that the backup had dropped, for repeats too.
The check of restores then read the old file beside a second tap's, and 5 of that tap's 6 alerts were never saved (`upgrades/restore-of-format-6-drops-new-alerts.py`). It is undone.

**What cannot be told.** Take two clusters of format 6 that saw one actor's first and last alert alike, and one alert between them, at different times. Their backups are the same, and each of those two alerts is a repeat for one and new for the other.
Format 7 only moves that bound: retention keeps a backup's size finite, so some two histories share one. Such an alert is saved, since a repeat is the lesser harm (`known_issue_a_restore_forgets_…`).

**Cost** (reckoned). 8 bytes of memory and backup for each of those keys, and up to 8 MB in a snapshot. A restored cluster keeps up to 16 MB more.

**Tests.** `a_restored_log_knows_each_of_an_actors_many_dropped_alerts_…` and `without_keys_only_an_actors_first_alert_…`. The script said `56 of 128 alerts were saved a second time`.
With the keys switched off, the first test finds `8999` new alerts, not 0.
