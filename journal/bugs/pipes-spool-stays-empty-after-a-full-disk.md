# A pipe's failing spool was not named or written again
**Found by** a check of the real cluster. A crash 5 s after room was made lost all 450 frames of an outage.

**Cause.** Each batch was tried once, and only taps told control of their spools.

**Fix.** What the disk did not take is tried four times a second, and the status says `spool_failing`. A torn file is no loss if the input comes again from its start.

**Cost.** None while the disk works, by reckoning.

**Test.** Every test in `pipe_spool` now begins with a disk that fails.
