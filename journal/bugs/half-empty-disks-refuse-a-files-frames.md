# Half-empty disks refused a file's frames
**Found by** the check of the fixes to full disks, which had caused it.

**How it showed.** With 400,000 flows and disks of 160 MiB, a quarter of the frames were refused, though no disk held over 86 MiB.

**Cause.** The next checkpoints counted as the workers' whole state in memory.

**Fix.** They count as in the reserve: as the stored ones, but at least half of that state.

**What failed.** To refuse floods by that figure too filled the simulator's disks, since a flood's checkpoints are as large as its state.

**Test.** `state_needs_its_logs_and_its_next_checkpoints`.
