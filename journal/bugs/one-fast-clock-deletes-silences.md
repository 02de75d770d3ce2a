# One wrong clock deleted silences and emptied the block list
**Found by** three checks with a keeper whose clock was two hours off: `one-fast-clock-*`, `one-slow-clock-*` and `one-wrong-clock-*`.

**How it showed.** While that keeper led the alert log, a new silence deleted the earlier ones on every replica, and `saved_at` and the block list were off by two hours.

**Cause.** The leader dated entries and answers by its own clock.

**Fix.** Control tells each keeper the median of their clocks. A keeper carries that on by its uptime, and a tie between two clocks does not move it. The alert log dates and answers nothing until it has that time.

**Tests.** `silences_last_their_time_beside_one_wrong_clock_also_with_another_keeper_down`, and `a_late_copy_that_is_granted_and_a_leaders_own_clock_are_caught`.
