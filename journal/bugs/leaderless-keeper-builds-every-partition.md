# A keeper that was cut off built every partition
**Found by** the check of memory through faults.

**How it showed.** It peaked at 560 MiB of 512.

**Cause.** Each follower that missed a heartbeat began to build, and all of them did at once.

**Fix.** Silence starts a build only while memory is under a quarter full. Otherwise the election comes first, which costs about 0.4 s.

**Test.** `taps::reshapes::a_follower_that_is_cut_off_builds_…`.
