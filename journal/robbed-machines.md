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
