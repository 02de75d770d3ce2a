# A timer that another timer set could pass to another source
**Found by** the simulator's seed 421: the cluster dated an alert 200 ms before the reference.

**Cause.** A stamp holds its source's rank among the sources of its time. A timer that set the next one moved its stamp's time, but kept the rank. If a source had joined meanwhile,
the end of the first source's file did not end that wait on a worker, though it did in the reference.

**Fix.** The rank is looked up anew. The timers that a file's end takes early also have one order in every table now, since one packet can set several.

**Tests.** That seed, and `a_later_stamp_is_of_the_same_source_…`.
