# `keepers wait` passed beside a full disk
**Found by** the check of the operator's tools.

**How it showed.** In a quiet cluster it exited with 0, and the next stop of a keeper halted the cluster.

**Cause.** Replicas look sound until their next write.

**Fix.** A keeper with under 4 MiB free says so, and none of its replicas counts as ready.

**Test.** `a_keeper_with_a_full_disk_is_not_ready_…`.
