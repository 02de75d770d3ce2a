# One keeper's full disk holds all checkpoints, and then all alerts
**Found** on a slice of the day on real machines. A keeper [had filled its disk](restarted-keeper-trims-nothing.md), while the other two had 2.5 GB free. No checkpoint was saved for 80 s. So the journals filled those two as well, the taps spooled, and alerts were up to 65 s late.

**Cause.** Once the majority has room for under two rounds of checkpoints, workers write only what the fullest disk can take, so as not to stop its replicas. That is meant for disks that are all about as full. A disk with a few megabytes left counted too,
and its room was less than one shard's checkpoint. It ceased to count only after the shortage had outlasted a round.

**Fix.** A disk with under an eighth of the majority's room is a fault like any other, and is not waited for.

**Test.** `checkpoints_wait_for_the_fullest_disk_only_if_the_others_are_nearly_as_full` in control's `room/disks.rs`.
