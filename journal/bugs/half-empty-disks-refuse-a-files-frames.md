# Half-empty disks refused a file's frames
**Found by** the check of the fixes to full disks, which had caused it.

**How it showed.** With 400,000 flows and disks of 160 MiB, up to a quarter of the frames were refused, though no disk held over 96 MiB. In the simulator, a flood in a file cost a second of other frames on 7 of 16 seeds.

**Cause.** Estimates decided. The next checkpoints counted as the workers' whole state, and a vault's log counted once more while it held both rounds. The store's logs were heard a second late, by which time a file had run far ahead.
Steady traffic also passed for a flood, since ingress sees what starts state and not what expires.

**Fix.** Other frames than a flood's are refused only once a round of checkpoints has left nothing to spare. The store counts by its state until its logs are heard. A file loses a flood only while the state really grows fast, or is over its limit.

**What failed.** A smaller estimate of the next checkpoints filled the simulator's disks. More room for a file's floods alone still refused up to 4,415 frames in about one run of three.

**Cost** (reckoned). With too much state, a tap spools for a round of checkpoints and 2 s before anything but floods is refused.

**Tests.** The script, `floods::so_does_one_that_would_fill_the_disks` with two of those seeds, `a_round_of_checkpoints_that_…` and `only_state_that_grows_fast_…`.

The script still refused frames in 1 of 11 runs, until [a later fix](hot-scanner-stalls-a-file-on-shared-disks.md#the-stall-that-was-left).
