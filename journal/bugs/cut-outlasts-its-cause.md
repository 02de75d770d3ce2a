# A cut outlasted its cause
**Found by** a tester of [the trial](../hold-then-refuse.md), before its release, with `flood-on-one-tap-refuses-anothers-load-for-good.py`, and by starving a worker for 6 to 15 s.

**How it showed.** A lasting load that needed a quarter of a core began while the cluster was slow. 20 to 35 s after that had ended, 95% of it was still refused, beside an idle worker.

**Cause.** A cut kept the rate that it had measured, and lasted for as long as a set paid. Nothing tried whether more would fit.

**Fix.** Once alerts are on time, the sample doubles every 1.5 s. A set that is let in whole pays nothing, so the cut ends. If a worker node stays saturated for a second, or the wait reaches 0.75 s, the sample falls back and rests.

**Cost.** A real flood's sample is no longer steady: it swells for a few seconds, at first every 30 s and later every 4 minutes. A load that keeps a worker node over 70% busy, or that has only a few flows, is still refused until it pauses for 5 s.

**Test.** That script, and `a_load_that_was_too_much_for_starved_workers_is_taken_whole_once_they_are_well`.
