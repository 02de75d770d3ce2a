# One slow clock beside a dead keeper dated the log
**Found by** the check of [the agreed clock](one-fast-clock-deletes-silences.md), on real processes.

**How it showed.** One clock was two hours slow, a second keeper was down, and the third restarted. A silence of an hour was gone as soon as the dead keeper returned. No problem named the clock (L24).

**Cause.** Of two clocks that disagree, control took the earlier. A keeper ignored that only if it had heard an agreed time since its start.

**Fix.** A tie goes to the clock with more credit. A running keeper says whether its clock fits the last agreed time. For those that have restarted, control stores whose clock was wrong,
and a time, renewed each minute, before which no right clock can be. `clock_offset` names a keeper that is surely a second off.
At first any known error counted against a clock, and a check found that a drift of 1.5 s then handed the time to one that was two hours fast. An error now counts only if it explains most of the difference.
To prefer the leader's own clock was rejected, since that only mirrors the fault.

**What cannot be told.** Both keepers restart beside a dead one, and one clock has meanwhile become slow by less than twice the time since that entry. That looks like a shorter outage and a fast clock.
The earlier one is taken, which deletes no silence.

**Cost** (reckoned). One small entry a minute in control's log.

**Test.** `a_restart_beside_one_wrong_clock_and_a_dead_keeper_…`. Without the fix the script says `a silence of an hour is gone after seconds`.
The scene then fails with `-2 h, 3 up: left: [1], right: [1, 2]`.
