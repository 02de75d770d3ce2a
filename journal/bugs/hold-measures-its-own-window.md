# The hold measured its own window
**Found by** the first day at full size with [the trial](../hold-then-refuse.md), at 4c152b40.

**How it showed.** All 64 taps were cut 3.5 s into the opening, while the workers were 5% busy. 760M honest frames were refused, and alerts were 65 s behind after two minutes. 0.7.0 had been 5 s late, and lost nothing.

**Cause.** Each tap sent one batch, of 0.04 s, and waited 2 s for its save: memory was touched for the first time, and 64 taps go in step under one horizon. The window was one second of the measured rate and twice the
latency of the idle cluster. A window opens only if it is longer than the way to a save, so this one shrank. Its rate of 0.5M a second was then taken for the cluster's, and made the opening's debt hopeless.
The holds also told the shedder that the backlog was the cluster's, so it went on to refuse all groups. The simulator had no such way, and a rule for slow disks knew only latencies that were there before the burst.

**Fix.** A save counts only while some stage has a queue: a worker node is saturated, or the oldest packet has waited 3 s in the cluster. Until then the window doubles every 0.3 s, and the shedder hears of no hold.
Beside a queue, the window is at least a second and two mean pauses between the trial's saves, up to 3 s. This replaces the rule for slow disks, and the one for a cluster that waits for another source.

| Tried | Outcome in the simulator |
|---|---|
| No bound on the doubling while under 12,000 a second had fitted | A burst of 23 times the capacity went whole into the journal before a worker's first report. Only a tap with no past is unbounded now. |
| Doubling again whenever the workers are idle | An election emptied the spool into the journal, and alerts took 11 s in place of 8. It stops once a queue has been measured for 3 s. |
| The longest pause in place of the mean | An election's pause made the window 3 s, and alerts took 9.5 s. |

**Cost.** A flood that is too much only for the store shows by that wait alone. The journal can get 3 s of it, or 15 s of the proven rate if that is less and the tap has a past.
One that is too much only for the tap or its link has no cut, and pays once the source has lost 8 s.

**Test.** `nor_is_it_held_back_from_an_idle_cluster_that_is_suddenly_slow_to_answer`, with 2.5 s from a send to its save.
