# A keeper that missed a longer retention dropped saved alerts
**Found by** a check of the operator's tools on real processes.

**How it showed.** A keeper was paused while the retention was raised. Once it led the alert log, readers got as few as 122 of 305 saved alerts.

**Cause.** Each replica took the retention from its keeper's view of control, and applied its backlog under the old value.

**Fix.** The retention is an entry of the alert log and part of its snapshot. The leader proposes what a quorum of control tells it, and `reshape --retain-alerts` returns once the log has that. To take the value from the leader's own map was rejected: that may be old too, and versions of the map cannot be compared after a restore from copies.

**Tests.** `a_keeper_that_missed_a_longer_retention_drops_no_alert`, and `a_replica_that_goes_by_more_than_its_log_is_caught`, which plants the old behaviour.
