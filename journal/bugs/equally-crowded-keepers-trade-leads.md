# Keepers that are all as crowded trade their leads
**Found** by the simulator's `keepers_that_are_all_starved_keep_and_elect_leaders`, when other changes had redrawn its run. With turns of 50 ms on all three keepers, the leader handed over four groups 3.75 s into the starvation.
That happened under 14 of 100 values of `SIM_DRAW`.

**Cause.** A keeper's [waits for a turn](../slow-keepers-and-restarts.md) count as a sync time only while alerts are a second behind, and each keeper judges that by its own view of the clock. A log of each beat showed this:

| From 14.1 to 15.75 s | Its input waited | It saw alerts behind by at most | It told a sync time of |
|---|---|---|---|
| The leader | 5.6 to 15 ms | 1,137 ms | 68 to 112 ms |
| Each follower | 5.3 to 8.4 ms | 990 ms | Its disk's alone |

So the leader compared its waits with nothing, and after 1.6 s took both followers for four times as quick.

**Fix.** A follower's waits always count up to the sync time that its leader has told it. So a leader that counts its own compares like with like. Beside a quick leader a follower tells as little as before.
To tell them always would have kept the lead from a preferred keeper whenever all are a little crowded and alerts are on time.

**Cost.** A leader with a slow disk no longer hands over to a crowded follower that has not seen late alerts, unless that is four times as quick with its waits. No message or format changes.

**Tests.** That scene, and `waits_that_do_not_matter_still_count_beside_a_slow_leader` in replica's `crowding.rs`.

**Failed attempts.** Both took it for the race of the pulse: followers that count as unfit earlier, and a leader that waits 0.8 s longer. The handover came at the same millisecond. The log shows why: no keeper ever stuttered.

## What is left
The scene still fails under 3 of 300 draws (`SIM_DRAW` 61, 172 and 232), for a second cause. There one follower's input does wait only 2 ms, against the leader's 25 to 35, so the handover follows the rule.
A starved process in the simulator acts at once and is then busy for its turn. Control's news comes every 200 ms and a keeper beats every 100 ms, so the news can keep falling into the idle half of a beat.
A beat of 93 ms was tried and dropped: none of 300 draws then failed with turns of 50 ms, but 8 did with turns of 700 ms, which was not traced.
