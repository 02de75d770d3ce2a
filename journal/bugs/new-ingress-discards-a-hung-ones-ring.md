# A new ingress discarded the ring of a hung one
**Found by** the tester of the way in. The new one was started first, as the manual says, and the old one then killed: 3,050 of 6,080 frames and 13 of 22 alerts were lost.

**Cause.** A running capture dismissed every ring with no owner, in the belief that it had those frames itself. A start kept only the ring with the latest bookmark.

**Fix.** Whoever takes over an ended process's spool also claims its rings, and reads each as one more dead capture before it tells the journal what that process has left. See [What lies with a ring](../what-lies-with-a-ring.md). **Cost.** Such a ring's batches lie in memory until the journal has them.

**Tests.** `taps/new-ingress-discards-*`, `a_hung_predecessors_ring_is_read_…`, and `rough-restarts` in the tap drill.
