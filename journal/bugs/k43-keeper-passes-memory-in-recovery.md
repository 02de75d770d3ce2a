# K43: a keeper passes `--memory` in recovery
**Found by** the check of the cluster's core. Under `--memory 256MiB`, a keeper that restarts and then rebuilds two others peaked at 293 to 361 MiB.

**Tried, and undone.** Log files were scanned in pieces of 1 MiB, and the allocator gave freed memory back at once. The restarted keeper still peaked at 311 MiB, and the two rebuilt ones at about 200.
So neither the scan nor the allocator's delay explains the excess.

**Open.** The cause is not traced. Left to look at: the 16 MiB window of each follower in each group, and a snapshot that is held beside the state while it is loaded.

**Test.** `core/keeper-recovery-passes-memory-limit.py` is expected to fail.
