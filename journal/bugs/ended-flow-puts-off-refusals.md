# A huge flow that has ended puts off refusals
**Open.** It makes [the onset of an overload](j39-late-at-the-onset-of-an-overload.md) later, and loses nothing.

**Found by** the simulator, seed 3106025 on 5982db29. An alert took 14.3 s, and refusals began only 3 s after that.

**Cause.** While a shard is hot, only its huge flows are refused until the cluster is 15 s behind. But a shard is hot by the frames that it works on, which are 10 s old.
In the seed, both flows had ended by then, so the tap refused nothing for 7.5 s, at three times the top rate. To a tap that looks the same as another tap's flow, or a burst that will pass.

**Tried, and undone.** With 12 s in place of 15 s, the test passes. But a burst on one shard of a cluster with room to spare then costs other pairs frames, and no alert comes sooner.

| Slowest alert after the burst | Frames refused today | With 12 s |
|---|---|---|
| 12.7 s | 0 | 0 |
| 13.6 s | 0 | 3 |
| 14.6 s | 0 | 9 |
| 15.5 s | 0 | 15 |

A frame cannot be had again, so the delay gives way. The checker is unchanged, and a fresh seed can still fail for this.

**Test.** `known_issue_alerts_are_late_before_any_refusal_…` in `testing/sim/src/shedding.rs`. Refusals begin 16.1 s behind. The test before it has no such flow, or one that lasts, and they begin at 10.9 and 11.7 s.
