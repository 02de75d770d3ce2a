# A stalled backup left out most alerts
**Found by** a check of the manual's steps.

**How it showed.** A backup that stalled for 2 s held a quarter of the 20,000 retained alerts, and exited with 0.

**Cause.** When retention overtook it, it gave up its first alerts and kept its old end.

**Fix.** It copies the log first, then sets the incidents aside and copies the rest. It finishes only with every alert that the log held at that moment, and fails after ten tries.

**Tests.** `a_backup_that_retention_overtakes_is_still_whole`.
