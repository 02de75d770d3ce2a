# A quiet lz4 pipe held all alerts
**Found by** a check of pipes beside taps. After 30 s none of its frames was accepted, and no tap's alert saved.

**Cause.** The decoder cannot stop amid a block, so its reader waited, and the whole ingress with it.

**Fix.** The decoder gets only whole blocks. A file that ends between two blocks is now a cut too.

**Test.** `a_quiet_lz4_pipe_gives_its_frames_and_is_idle`
