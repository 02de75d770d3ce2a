# Simulated tests that passed by their draw
**Found by** running the simulator's tests with other values of `SIM_DRAW`. Each failure was the product's.

| Test | Failed | Cause | Fix |
|---|---|---|---|
| `a_small_keeper_that_joins_…` | 6 of 9 draws | A small keeper got partitions while they were empty. Its room then had a flood refused, so its state never reached the share at which it is relieved. | While frames are refused for memory, a small keeper takes no rule state, and gives it up if its room is the least. |
| `a_burst_of_new_flows_…` | 2 of 9 | On an idle cluster, a few packets decided the balance, and left 9 and 23 shards. The burst then cost 12,800 frames. | Shards count alike until some node is 25% busy. `a_trickle_on_a_few_shards_…` |
| `keepers_that_are_all_starved_keep_…` | 7 of 10 | The leader found itself slow after three late turns, before its followers had said that they were too. It handed every group over, which took 2 to 6 s. In the other draws no status showed that. | A follower tells its lateness from its second late beat, and a leader waits for at least four. The test now requires the same leaders. |

All three then passed on 10 to 12 draws.

**Cost** (reckoned). A leader whose own thread is late, on a machine that is not starved, hands over up to half as many turns later again.

**Failed attempt.** A longer wait for a quorum changed nothing, since the leader had not lost it.
