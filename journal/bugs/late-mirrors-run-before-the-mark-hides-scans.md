# A late mirror's run before the mark hid a second of scans
**Found by** the simulator's seeds 868011050 and 868021302. Every frame was accepted, but a blind spot of 1 ns withheld misses.

**Cause.** A standby whose mirror is late restarted just after the writer had ended. By its own clock its first capture reached past the mark, but on the wire it ended before.
The search found no place in it and listed a gap, which had no length once the lag was taken off. Its next capture then went on whole.

**Fix.** No gap is listed for a run that ends before the mark by its measured lag. The next run lists one from the mark on, if it cannot prove its place.

**Test.** `a_late_mirrors_capture_that_ended_…`. Without the fix, three of its 18 scanners are not named. The seeds were not run again, since they replay only on their commits.
