# Slow syncs at the keepers' start misdated a tap
**Found by** the check of the record. A tap started before its keepers, whose syncs took 200 ms. Its spool was dated 0.41 s early, the correction was a leap, and 20 of 150 scans were never named.

**Cause.** A keeper read its clock, saved the map, and then sent the reading. Control took the best of two readings for the present, and both had waited. They outvoted the leader's own clock.

**Fix.** A reading was taken after control last answered that keeper, so it gives a range of times, however it was held up. The leader's own clock stands unless it is outside the median range.

**Left.** If that clock is also wrong, the held-up readings count until prompt ones come. If it is ahead by less than the stall, it counts as right for that long. Both take two faults at once.

**Tests.** `taps/slow-syncs-misdate-*` and `a_reading_that_was_held_up_…`.
