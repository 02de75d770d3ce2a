# J39, N32: alerts are late at the onset of an overload
**Fixed since** for taps and files, by [keeping frames back](starved-worker-makes-alerts-late.md). This page has the attempts before that.

**Found by** the outside check: `crowd_overload` took 15.6 to 31.5 s. `delay/starved-worker-makes-alerts-late.py` shows the same.

**Cause.** An accepted frame must be applied. At k times the top rate, a lag of L has k × L of work queued behind it.

**Why no threshold mends both.** To keep 15 s at k = 3, refusals must begin at a lag of 5 s, and at k = 10, as in `crowd_overload`, at 1.5 s. Until then that run looks
the same as a worker that stutters for a few seconds, or a burst, which must cost no frame. A frame cannot be had again, so the delay gives way.
The script also wants every scanner named, which no refusal can give.

**Tried, and undone.** Overload also began once a worker was saturated, some ground was lost, and the queued frames divided by a measured rate came to 13 s. Each form refused frames that today are saved within 10 s.

| Rate, and ground lost | Slowest alert in 18 simulated overloads | A surge to 4 times the top rate | What it refused in the model |
|---|---|---|---|
| Today | 21 to 33 s | 44 s | |
| The present one, 2 s | 9 to 31 s | 13 s | 4.6M frames in a slow spell of 9.5 s, and some after outages and pauses. In the simulator, frames for one starved node of several. |
| The present one, 6 s | 13 to 32 s | 26 s | 1.8M in that spell, and some after an outage. That starved node still cost frames. |
| The best ever seen, 2 s | 21 to 33 s | 13 s | 5.5M while a pool grew, 2.8M when a quiet tap turned busy beside a slow worker, and some after outages and pauses. |

The quotient is the delay only if the cluster gets no faster, and it does when a stutter ends, a recovery is done or the pool grows.

**Not tried.** A tap could keep its frames in the spool, with a second or so in the journal, and refuse at the spool's head what has waited 10 s. That would bound the delay at
about 10 + k seconds. But a spooled chunk is thinned, counted and encoded already, so it would have to be taken apart by group of pairs, and the short window would itself
slow a cluster with a high latency.

**Cost.** In 60 simulated overloads the slowest alert took 15 to 29 s at 1.5 times the top rate, 19 to 31 s at twice, and 30 to 50 s at three times. The limit had been 14 s.

**Tests.** `known_issue_alerts_are_late_at_the_onset_of_an_overload` in `testing/sim/src/shedding.rs` keeps that limit. The seeds now require that refusals begin after 10 s and before any
alert is 14 s late, and `alerts_are_on_time_again_in_an_overload_that_lasts` that the delay comes back.
A check of that change found that nothing then bounded the onset, so the seeds also cap it, at 14 s × (k + 1). There is little to spare: runs of 120 s take up to 50 s at k = 3.
Three of 20 such runs took 58 to 68 s while the simulator put a turn's whole cost down to its last shard. Control took that light shard for a slow one, and would not balance its node. The cost now goes to the busiest shard.
The model's tests bound the onset again, at 11.5 s × k, and their other limits now lie within 3 s of what it gives. `a_queue_is_no_overload_if_the_cluster_then_works_faster_than_ever` keeps the last row's cases.
