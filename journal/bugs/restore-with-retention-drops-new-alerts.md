# A restored cluster took new alerts for dropped ones
**Found by** a check of the operator's tools on real processes.

**How it showed.** After a restore with retention, none of the 20 alerts of an older capture was saved.

**Cause.** The log took whatever was older than its first alert for saved and dropped, but packet time starts afresh after a restore. The block list, `active`, the quiet time of marks and the order of tallies assumed the same.

**Fix.** That rule holds only for the cluster's own alerts. [Remembered keys](file-ingested-after-a-restore-saves-dropped-alerts-again.md) tell what the backup had dropped. To go by an actor's span of time was rejected, since that loses new alerts. Each restored incident and proof keeps its backup's packet time, and new ones go by the new cluster's.

**Tests.** `a_restored_log_takes_older_alerts_unless_it_has_had_them` and `after_a_restore_each_proof_ages_by_its_own_clusters_time`.
