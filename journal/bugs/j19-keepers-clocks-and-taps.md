Some of what this leaves open has [since been fixed](../late-taps-and-leaps.md).

# J19, J20: clocks that change in an outage
**Found by** the check of recorded faults. Keepers returned with clocks that were half an hour slow, and alerts stayed late by the outage's length for many minutes.

**Cause.** The new leader went on from the last packet time, since its clocks hid the outage. The taps had dated their frames across it, and could close that lead by only 1%.

**Fix.** A new leader goes on from the time of any tap that was capturing before the outage. An ingress that began later is no witness.

**Cost.** One such tap can move time by up to 10 minutes at an election. After a longer outage its word is not taken, and the old delay remains (`known_issue_slow_clocks_…`).

**Tests.** `keepers_that_return_with_slow_clocks_go_on_from_the_taps_time`, and `taps/keepers-clocks-upset-a-tap.py`.

## What has no fix
**Clocks that leap forward** (`taps/keepers-clocks-* forward`). Packet time must stretch some interval by the leap, or stay wrong. A stretch parts tries from their answers, so the tries of its last second
are withheld. Catching up at 4% instead would misdate all alerts for 25 times the leap, and the usual leap is that of a wrong clock being put right.

**A boot that begins and ends within one outage** (J20, `taps/boot-within-*`). Its clock is the only witness of its time. A boot that was 5 s slow leaves the same spool as a right one that ran 5 s
earlier. Refusing both would lose a sound spool at every power loss in an outage.

**The check of this fix** found that a standby which returned from a pause, minutes later, threw time 1.7 s ahead. The taps' count is now heeded only until packet time moves on. `known/returning-standby-*` shows it.

That went by the latest source, so a restarted ingress could end the hearing before the witness was heard, and alerts stayed late (`known/late-witness-*`).
Going by the horizon was tried and undone: that stands while a tap is away, so a returning standby lost scans again (`known/returning-standby-while-*`).

Now a tap is heard until its own source has moved on. Its count is cut by 4% of the time for which the cluster ran without it, which is the most that it can have gained, so a whole tap that returns moves nothing.
The cost is that the restarted tap's time leaps when the witness is heard, which withholds the tries of that second. `a_tap_that_ran_on_sets_slow_clocks_right_…` shows it in the simulator.
