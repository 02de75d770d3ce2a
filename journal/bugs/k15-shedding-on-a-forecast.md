# K15: a tap shed on a forecast
**Found by** the checks of the record and of live taps: `record/tap-sheds-two-seconds-behind.py`, `overload/quiet-tap-sheds-on-time.py`, and random runs of `load/load.py`.

**How it showed.** A tap refused frames 2 to 6 s behind, beside a worker or keeper that stuttered, or a burst on another tap. The cluster would have caught up.

**Cause.** Overload began when `unsaved frames / save rate` reached 10 s. The rate came from two or three saves, and on a quiet tap it was only what that tap had just
offered. The one guard on the real lag was multiplied by the same bad pace. The changes since 0.4.0 only added grace, so none of them explains why `load.py` met it more often.

**Fix.** Overload begins when the cluster has lost 10 s of ground: over stretches of a second, the time that passed less the packet time that was saved. A stretch adds
at most 2 s, so a stall of any length is no overload, and neither are a few. The sum never passes the lag, so the wait for another tap adds nothing. That replaced the
forecast, the grace, the longest and next longest stall, and the wait for a straggler. The rates now say only how many frames to refuse, and a source with under an eighth of an
even share of what the workers apply refuses none. Overload ends once the cluster is on time or away, or nothing has been refused for 10 s.

| Weighed on paper | Why not |
|---|---|
| The plain lag | Every outage of 10 s passes it, and it grows while a backlog is worked off, since the horizon has jumped. |
| The lag less the longest stall | Two stalls of 12 s, 2 s apart, pass it. |
| The forecast, with a floor of 4 s on the lag | It would keep most of the old delays, but it refuses in `load.py`'s starved spells, which end at 5 to 7 s. |

Without the slowest recent rate in the law, 4 of 16 overloads of 120 s had alerts over 14 s late after the first queue was gone, so it stays.

**Why the simulator missed it.** Its starved machines were evenly slow, a slow shard excused any refusal, and so did `--shed` on a file. Both excuses are gone, and a test makes nodes stutter.

**Cost.** [The onset of a lasting overload is later](j39-late-at-the-onset-of-an-overload.md). A change of control's leader starts the 10 s again.

**Tests.** `no_frame_is_refused_for_a_node_that_stutters` in `testing/sim/src/shedding.rs`, the checker in `check/overload.rs`, and `no_rate_is_overload_while_the_lag_is_short`,
`faults_that_follow_each_other_are_no_overload` and `a_quiet_source_loses_nothing` in `ingress/src/shedding/tests.rs`.

On a busy machine the burst in `overload/quiet-tap-sheds-*` put the cluster over 9 s behind, and the script could not judge. Its worker now gets all cores back at a lag of 4 s. 0.4.0 still fails it.
