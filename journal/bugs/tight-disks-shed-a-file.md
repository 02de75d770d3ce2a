# Tight disks refused a file with `--shed`
**Found by** the check of the operator's tools: `overload/tight-disks-shed-a-paced-file.py`.

**How it showed.** With under 512 MiB free on the keepers, an idle cluster refused all frames during each round of checkpoints.

**Cause.** Full disks took the branch of a spent credit, which waits only after a stall of 2 s.

**Fix.** A file or pipe that sheds reads on and holds its batches while the disks are full, as a tap's spool does. Beyond its credit a file waits.

**Cost.** Memory, up to `live_credit_bytes`. **Test.** `a_file_that_sheds_is_whole_while_disks_are_tight` in `testing/sim/src/shedding.rs`. The simulator's disks had been either full or boundless.
