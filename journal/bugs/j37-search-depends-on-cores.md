# J37, first half: the search for cost depended on the number of cores
**Found by** the final check of 0.4.0: the search passed on 32 cores and failed on 8.

**Cause.** There was one process for each core, and each searched several protocols in turn. A process's counts depend on what it has run
before, so the climbs took other paths.

**Fix.** Each of the 28 origins has a process of its own, whatever the machine. That is the search which 32 cores ran, with the same steps,
seed and limits.

The traffic that 8 cores found was [a real fault](j37-blank-lines.md): 117 branches a byte of rework on port 443, where the limit is 80.
