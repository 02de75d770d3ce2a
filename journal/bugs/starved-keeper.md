# A starved keeper went on leading
**Found by** the simulator, in about 2 of 1,500 fresh seeds: alerts were 19 s late, or a tap shed.

**Cause.** A leader handed over only if its turns missed a heartbeat by 250 ms, so were over 510 ms apart. It averaged that by turn, so the many quick turns between two stops hid
them. Below that limit each round trip still cost a turn or two, and what travels one piece to a round trip fell ever further behind. The seeds rarely starve a leader for good, so it was forced,
with [K15](k15-shedding-on-a-forecast.md) already mended. The recorded seeds replay only on their own commits, and were not run again.

| One keeper's turns, in 45 runs each | Broke a promise before | Slowest alert | Broke one after | Slowest alert |
|---|---|---|---|---|
| 150 ms apart | 8 | 35 s | 0 | 4 s |
| 300 ms | 12 | 37 s | 0 | 5 s |
| 450 ms | 12 | 37 s | 0 | 5 s |
| 600 ms | 0 | 5 s | 0 | 5 s |

**Fix.** The keeper's own actor, which has next to no work, takes [the pulse that worker nodes take](stuttering-worker.md), and tells its replicas. A starved one counts as having a slow disk: it hands over
to a member that is not starved, is not handed the lead, and stands last in an election. A lower limit on the replica's own turns was not tried, since a leader that is merely busy has long turns too.

**Cost.** Up to ten more wake-ups a second on each keeper. **Test.** `a_keeper_that_stays_starved_leads_nothing_and_alerts_stay_on_time` in `testing/sim/src/shedding.rs`.
