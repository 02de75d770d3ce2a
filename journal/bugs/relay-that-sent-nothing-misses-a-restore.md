# A relay that had sent nothing missed a restore

**Found by** the check of readers and connectors.

**How it showed.** It began at the log's end. After a restore of an older backup it skipped 30 of 40 new alerts, and exited with 0.

**Cause.** Its position had no mark before the first confirmation.

**Fix.** Every target checks its place in `place.rs`, and saves the mark of the alert before it.

**Test.** `places::a_restore_stops_exactly_the_readers_that_had_passed_its_backup`.
