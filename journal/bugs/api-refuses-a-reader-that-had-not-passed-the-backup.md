# The API refused a reader that a restore had not affected

**Found by** the check of readers and connectors.

**How it showed.** A reader at offset 10 got 409 after a backup of 30 alerts was restored.

**Cause.** Its mark was the log's newest alert, and not the last one that it had passed.

**Fix.** The mark is that of the alert before `Seine-Next-Offset`.

**Test.** `places::a_restore_stops_exactly_the_readers_that_had_passed_its_backup`.
