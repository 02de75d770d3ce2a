# On a slicing tap, the cluster lost logins that `detect` found
**Found by** a check of the wait for a longer copy: with a snap length of 128, `detect` raised 6,001 alerts and the cluster 4,911 to 4,950.

**Cause.** No timer may fall due in the burst that sets it. That wait is 250 ms, but a burst could span 1 s, so the answer depended on where bursts ended.

**Fix.** A burst spans at most 250 ms. Every other delay is at least 1 s, or a limit that already bounds bursts. Debug builds now assert this wherever a packet or a timer sets a timer.

**Cost.** Up to four times as many bursts in sparse traffic, by reckoning.

**Test.** `the_wait_for_a_longer_copy_ends_alike_in_bursts_of_any_length`, which failed for `slapd-right, 14` with a success at 850 ms for one at 900 ms.
