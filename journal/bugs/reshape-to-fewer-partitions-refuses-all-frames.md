# A reshape to fewer partitions refused all frames
**Found by** the check of memory through faults.

**How it showed.** It succeeded at 51%, and left the cluster at 120%.

**Cause.** The reshape checked a laxer limit than the gauge did.

**Fix.** It asks the gauge's own ledger about the new placement, and waits in `needs_memory`.

**Test.** `fewer_partitions_must_leave_room_for_a_failure`.
