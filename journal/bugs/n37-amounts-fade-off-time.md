# N37: scores faded late, busy sums early, and huge sums lost their oldest times
**Found by** the list of promises: `verdicts/score-outlasts-its-window.py`, `busy-sum-fades-early.py` and `first-seen-skips-huge-amounts.py`.

**Cause.** Every score joined amounts within 1/64 of a window and made up for it by a longer life. Counters that may keep over 1,024 joined from 128
amounts on. "Keep everything" was a bound of 2^64 - 1, which a sum can pass.

**Fix.** One rule for both kinds, and no longer life. A counter that keeps up to 65,536 never joins. Any other key is exact until it holds
900 amounts, and then joins within 1/900 of a window. A table without a bound drops nothing.

**Left.** Such a key's amounts can fade 1/900 of a window early. An exact sum needs 16 bytes for each event in the window: by calculation 1.9 GB
for one counter of bytes over 60 s at 2 Mpps. Points that a release saved are dated by their tick, so once they fade up to 1/64 of a window early.

**Tried: join nothing.** The known issue's test then holds. But one score that is raised 50,000 times a second for 60 s takes 65 MB where it took 33 kB, and its image 13.8 MB where it took 10 kB.
That is under 5 bytes an amount, so a tighter coding gains little. One scanner would decide a partition's memory and the time of its recovery, so the amounts still join.

**Cost.** A busy key takes up to 32 KiB, where a counter's took 4 and a score's 2. A counter with a threshold of N up to 65,536 takes 16 to 32 bytes for each of N amounts.

**Tests.** `a_threshold_is_reached_just_when_the_window_holds_that_many`, `huge_amounts_keep_their_times`, `a_score_is_the_greatest_sum_of_a_span_that_ends_now`.
