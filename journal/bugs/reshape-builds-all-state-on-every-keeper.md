# A reshape built all state on every keeper
**Found by** the check of memory through faults.

**How it showed.** Keepers of 512 MiB peaked at 575 to 698.

**Cause.** All followers of a leader with a backlog build the state too, and every new leader had one.

**Fix.** The first build of a new partition counts as no backlog, since nothing waits for it.

**Test.** `taps::reshapes::only_its_leader_builds_a_new_partition`.
