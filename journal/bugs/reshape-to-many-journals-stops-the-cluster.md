# A reshape to 1,024 journals stopped the cluster
**Found by** the check of the core.

**How it showed.** Three keepers of 1 GiB passed their memory, and control lost its quorum.

**Cause.** A journal counted as free. Measured, each replica takes 1 to 1.5 MiB, and 512 idle ones a third of a core.

**Fix.** `reshape`, `init` and `up` refuse a number that puts over 256 replicas of a tier on a keeper. Below that, a reshape waits in `needs_memory` if the replicas would take half of it.

**Test.** `taps::reshapes::more_journals_than_the_keepers_can_hold_…`.
