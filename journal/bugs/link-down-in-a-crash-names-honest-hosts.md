# A link that was down during a crash named honest hosts
**Found by** the tester of the way in. The answers' link was down for 1 s between the kill and the restart. Three honest clients got six alerts, and no event was withheld. 0.6.0 held.

**Cause.** An adopted ring counted as a whole capture, but the new process took a new baseline of the carrier's changes and of the card's drops.

**Fix.** Those counts lie in the ring's notes, with the time of the last look that found a link down. A difference makes the whole absence a blind spot, which goes with each of its chunks, since a seam leaves the first ones out. **Cost.** The kernel does not say when the link fell, so misses of the whole absence are withheld.

**Tests.** `taps/link-down-in-a-crash-*` and `the_next_reader_learns_…`.
