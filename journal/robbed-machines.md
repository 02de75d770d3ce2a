# Machines that their hosts rob
Every alert waits for every journal, worker node and partition. On shared virtual machines some are always short of processor time, and [a slice](a-slice-of-the-day.md) showed that this alone explained its late alerts.
Keepers then came to read the stolen time.

## The first run: one worker machine ends it (8c40f978)
The cluster and the 600 s of [the earlier tables](where-the-time-goes.md), with seed 20270122. We stopped it after 205 s, at a cost of 45 core-hours, since honest frames had been refused and the rest could only repeat the cause.
Its alerts were not judged. The hosts were the worst that we have seen: three of the ingress machines lost 3 cores of 6 all the time, and up to five worker machines 2 to 5 cores of 8.

| Second | What happened | Saved alerts were behind by |
|---|---|---|
| 0 to 20 | The opening | Up to 6.5 s |
| 20 to 55 | Steady. The taps of one robbed ingress machine were mostly last. | 1.3 to 2.3 s at the worst of each 4 s |
| 55 to 146 | A worker machine lost 3 cores. It was found to lag after 8 s, but **took 83 s to hand its 137 shards over,** each with a fresh checkpoint. From second 85, ingress refused 320M frames as an overload, while most nodes were under a fifth busy. | Up to 17.6 s |
| 75 to 200 | The doubled pool took in a machine that had lost 0.7 cores even when idle. It then lost 5, and **kept its shards, since the only spare was the first.** It was never saturated, as its link was the limit. | 4 to 13 s |

## What was changed
| Change | Why |
|---|---|
| A node that is often behind loses all its shards while the others are under a third busy, spare or none. | A count of workers is no limit for nodes that are a fifth busy. With even one shard it would set the pace. At most a third of the nodes are left out, so the rest are then under half busy. |
| Once it is 1.5 s behind, the others replay its last checkpoints, as for a lost node. It runs on meanwhile. | That needs nothing from the slow machine. A replay holds the other nodes up for a second or two, so a node that is only a little behind still hands over. |
| A robbed node is found in a second, and also amid moves. | Others need 4 s, and are not judged while shards move, which was most of this run. |
| An idle node that is robbed gets workers last. | The second machine showed its state before it had any work. |

| Not built | Why |
|---|---|
| Shares that follow the stolen time | Spells last about as long as a move, and a robbed node that keeps up does no harm. |
| Anything for ingress | A tap cannot move. |

Both of the simulator's scenes, for keepers and for worker nodes, fail without their change.

## The second question
Written before the machines were borrowed. Does the day now lose no honest frame beside such machines, and what is left of its delays? Only many machines have robbed ones among them. The cluster is the same.

## The second run: nothing honest is refused, but replays do harm (4a97ae79)
That commit is on the branch `tried/day-4a97ae79`. Seed 20270124, all 600 s, for 85 core-hours. The hosts withheld 50 cores from machines that used 90.
**All 12,978 attacks were named once, and the 855M refused frames were all the flood's.** But alerts were later than in [the third table](where-the-time-goes.md), whose hosts withheld 40.

| Alerts | Median | Slowest | Allowed |
|---|---|---|---|
| While the flows open | 13.7 s | 15.7 s | 1 s |
| The pool doubles; the partitions double | 5.0 s; 1.0 s | 12.6 s; 2.5 s | 1 s |
| In the flood | 1.1 s | 5.8 s | 1 s |
| Four taps are cut off: provisional; saved, from their return | 5.8 s; 17.4 s | 13.0 s; 23.4 s | 14 s |
| A worker machine freezes. | 8.5 s | 19.7 s | 14 s |
| A keeper loses power. | 0.8 s | 2.1 s | 14 s |
| The last quarter | 1.9 s | 13.1 s | 1 s |

| Found | Evidence | What was done (52154dec) |
|---|---|---|
| **To abandon a node at 1.5 s was a wrong guess.** A replay costs far more than a second or two. | Nodes were abandoned at about ten moments, once three together, and each time alerts were then 5 to 12 s late. From second 110 to 300 no more could be shunned, and robbed nodes cost only 1 to 4 s. | Only the last node is abandoned, one at a time, and only once alerts are 6.5 s behind. |
| Forgiving began a round of it. | At second 527 four nodes got shards back, and three were found slow again within 30 s. | A node stays out until the others are busy, or another needs its place. |
| Robbed ingress machines set the typical delay. | The last tap was 0.4 s behind the median one, and 7 s for half a minute. | Nothing can be. |

### Keepers' handovers
The groups changed leaders about 700 times. We replayed the keepers' recorded steal through the rule, for 400 random groups of three.

| A worse reading counts; a better one; the limit | Handovers of a group in 10 minutes | Time under a leader that loses over 1.5 times what it gets |
|---|---|---|
| No rule | 0 | 6.5% |
| **1/2; 1/16; 1, as built** | 4.9 | 0.6% |
| 1/2; 1/64; 1 | 3.4 | 1.1% |
| 1/4; 1/32; 1 | 3.4 | 0.7% |
| 1/2; 1/64; 1.3 | 2.5 | 0.7% |

The last looks better, and was not tried. What one handover costs alerts at this size was not measured, and neither was the rule's own gain, since no two runs have the same hosts.

## The third question
Written before the machines were borrowed. Are the late spells gone with those two changes, and with the store's shorter replays? It is also the only run of the release's code.

## The third run: the best so far, on calmer hosts (940bbfd3)
Seed 20270126, all 600 s, for 90 core-hours. The hosts withheld only 16 to 23 cores, as in [the first table](where-the-time-goes.md), so **this run does not show that the two changes work beside badly robbed machines.** Two nodes were shunned.
[Performance](../docs/performance.md#the-worst-day) has the alerts' delays, and [that table's page](where-the-time-goes.md#fourth-table-940bbfd3) the stages.
