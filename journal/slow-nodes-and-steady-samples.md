# A node is judged by its progress, and a flood gets a steady sample
**Problem.** The [scale models](../testing/scale/README.md) got worse as workers got cheaper. With one slow worker node, alerts took 27 to 154 s, against 7 s in 0.6.0. Floods and overloads ended in the same way.

Figures are single runs of release builds without link-time optimisation, on three cores with a raised weight, while the machine's load was 36 to 480. At a load of 480 alerts took 1.6 s before any throttle or flood.
So a delay that is a few tenths over the models' limit of 1 s may be the machine's.

## The cause
In 9f7cb68f a sound node had 0.093 cores. The watchdog spoke only for a process with over 0.1, so it kept silent in each long turn, and control dropped the node after 1.5 s.
Its shards were then replayed from checkpoints of up to 30 s ago, which gave the next node a long turn. The same limit made long rounds pass for stutter. Alerts took 73 s.
The three suspects of [the earlier runs](moves-without-a-pause.md#a-slow-node-in-the-model) were not the cause, but the trace showed four smaller faults.

| Fault | Change |
|---|---|
| A tenth of a core stood for "the machine stalls". | The watchdog has no work, so a look that comes late shows a stop directly. Beyond that, only a tenth of what this process has been getting counts. |
| Speeds were relative. A sound node that was catching up was cut, and the slow one got its shards. | A finding bounds a node's share of all work. One that will be level in 13 s is left alone. |
| A turn of 8 s over many shards passed for spinning. | One shard must be named throughout. |
| The slow node took routine checkpoints first, then two to four of 24 for the handover in each turn, and ran the moved shards on. | Its handover comes first, in turns of 1.5 s, and it drops the shards at once. |
| On real machines a repair [passed for a stuck node](where-the-time-goes.md#third-table-a4a1505b). | A node may stand for as much longer as the others are behind, up to 10 s. That run was not reproduced, so only a unit test shows this. |

Stragglers, laggards and quarantine are now one record for each node, in one file. They remain three findings: a node that is often a round late is not busy, and one that stands has no pace to cut it by.
Spinning stays apart, since it judges a shard.

| Slow worker node | Slowest alert | Under 2 s again after | Nodes dropped |
|---|---|---|---|
| 9f7cb68f | 73.5 s | Never | Over six times |
| With the first three changes | 7.5 s, and 2.6 s later on | 20 s | None |
| With the handover first | 6.2 s | 18 s | None |

The last two runs had 0.14 cores a node and 0.05 for the slow one, since the machine was fuller. The model's limit of 1 s is out of reach: the node loses over half a second in each, and its checkpoints alone take it about 4 s.

## The spike of each minute
Each node had a spike in its 60th and 120th second. A profile showed the thread that moves the heap to huge pages: 0.08 s of CPU at once, which is a second for such a node.
With a rest of up to 0.2 s after each page, it still took a fifth of the node's share for 3 s, and two runs had 1.2 and 2.7 s there. It now rests up to 1 s.

## A rationed flood
The grant grew while a batch's wait stayed short. On a throttled node the wait and the busy time are flat until it is nearly full. So the flood's part rose to 88,000 or 120,000 SYNs a second and fell to nothing, three times in a minute.

| Option | Verdict |
|---|---|
| Grow only while the wait is under half of its limit | Dropped on the logs: the wait was that short up to the collapse. |
| Remember what was too much, and stay under half of it | The first collapse remains. Not built. |
| Learn a node's capacity from its CPU in long rounds | A crowded machine would lower the grant by chance. Not built. |
| **A steady sample, until the whole flood would fit twice** | Chosen. Alerts took 0.5 s throughout, against 0.5 to 1.2 s. The price is that a flood which would just fit stays rationed once it has been cut. |

The sample is twice the former least one. So `a_flood_makes_no_backlog_…` again requires half of the other work as the grant, and keeps its stricter wait.

A surge that fitted was usual after a minute, though its misses last for 15. It now stays a surge for that long, and so pays first for the disks.

The status shows too little as taken of a rationed flood, down to a fifth. The census counts its four heaviest pairs as alone, and such a flood has few more samples in a batch. That errs towards a smaller grant, and is not mended.

## An overload
The model holds workers to two thirds of what they used, and so expects 33% to be refused. But before any refusal they kept a pace of only 0.59, 0.50 and 0.50 in three runs, with all of their share used.
So at least 41, 50 and 50% had to go, and 50, 53 and 53% did. Their profile is flat. A stopped process pays for its switches and cold caches, and checkpoints do not shrink at once. Alerts took 11 to 12 s, and no node was expelled.

One swing was a fault. Taps drift a second apart in an overload, the last then passed for a slow one, and the others sent 7 s of their spools with nothing refused. Workers that are 90% busy now wait for no source.
That did not recur in the third run. With a tap that really is slow, the simulator's journal holds 600 to 6,000 frames where it held 20,000, but alerts still take up to 27 s: the overload is forgotten while the workers wait.

## Bursts
A burst beyond the grant still loses frames at once. Frames are applied in order, so to keep one is to make all alerts wait, and its first batches are those of a flood.
The bucket holds 0.4 s of the grant. On paper, 1 s would let a second batch of the model's flood in, which adds 0.3 to 0.5 s to an onset that takes 0.5 to 1.1 s. It was left as it is.
Untried: a tap holds its first excess until control has heard of it, so that a burst on one of many taps gets the whole grant.

## The models
The scripts of the review of scale, unchanged, with e65c007dc, at a load of 36 to 82. No run named anything wrongly. Only the overload refused an honest frame or missed an attack.

| Model | Seeds | Slowest alert | Result |
|---|---|---|---|
| A flood of 8 Mpps | 8201, 8203, 8204 | 0.7, 1.1 and 0.7 s | Two of three pass. The 1.1 s came in the flood's 53rd second on all nodes at once, and is not traced. |
| 10 Mpps that moves | 8206, 8209 | 0.7 s in both | Pass |
| 10 Mpps on half-busy keepers | 8208 | 0.7 s | Passes |
| A slow worker node | 8202, 8205 | 8.0 and 5.8 s, and under 2 s again after 27 and 15 s | Fail |
| An overload of 1.5 times | 8207 | 14.1 s, once over its limit of 14 | Fails: 54% refused, where the pace before was 0.47 |

With the shorter rests between huge pages, the moving flood and the one on keepers passed once each too (0.6 s), and 8 Mpps failed twice (1.2 and 2.7 s).
