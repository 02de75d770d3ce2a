# One archiver with a wrong clock deleted the whole history
**Found by** the check of the flow history of 0.7.0, with a clock that was a month ahead.

**Cause.** Retention trusted that machine's clock alone.

**Fix.** Control tells archivers the keepers' time. Files are dated by the later of the two clocks and deleted by the earlier, and none goes by age before the keepers are heard. On one machine both are the same clock, so a step forward against the uptime is doubted too. A doubt ends once it has lasted as long as the retention: all that was stored before it is then too old by any clock. So a clock that is behind does not keep personal data for good. The status names a clock that is over a minute out.

**Cost.** While a clock is wrong, records stay longer. It does not help if the only machine boots with a clock that is far ahead: that looks just like a long outage.

**Test.** `history/archiver-with-a-wrong-clock-deletes-the-history.py`, `no_one_clock_brings_a_deletion_forward_or_puts_it_off_for_good`.
