# Sizing the pool, and moving its shards

All runs shared a 32-core machine and its disk with other work, at load averages of 25 to 100.

## What load means
At 4 Mpps, 25 worker nodes were each 1% busy. By processor time alone the pool would never leave its least
size, and would have no speed in hand for a replay. So the first signal is a planned packet rate for each worker.
Processor time, backlog and memory cover traffic that is costlier than planned. Packets are counted for each
second of packet time, since by the wall clock the burst after a journal's failover would be a surge.

Moves cost processor time, which would call for more moves. It counts only when it lasts 1.5 s outside moves.

A day of 180 s, from 0.4 to 4 Mpps, made one rise and one fall in 24 steps, with a mean of 121 workers and a peak of
194. The fall trails the traffic by the 10 s of patience, which in a real day is nothing.

## Placement
Estimating each node's speed as packets over busy time was rejected on paper: idle nodes run on one thread and
would look slower than the one in trouble. A strained node's weight is cut by the ratio of busy shares, at most
to a quarter at a time. One node of four, slowed to 5%, went from 64 shards to 20 in one step.

**Wrong guess:** a shard's cost was its rate plus the mean rate. An elephant inflates the mean, so its node kept 20
other shards, and later findings moved them to and fro: 20, 27, 32. With the median it keeps none, in one move.

## Waves
60, 120, 20 and 200 workers at 2 Mpps with 10M flows. Each figure is one run's slowest alert during the moves.

| Flows on their way | Development build, alternating | Release build | Slowest step |
|---|---|---|---|
| 400k for each node | 0.50, 1.13, 0.39 s | 0.78 s | 2.4 s |
| 160k for each node, 400k for each vault | 0.33, 0.35, 0.43 s | | 1.9 s |
| 400k, 800k | 0.45, 0.35, 0.33 s; later 0.88, 0.43, 0.44 s | 0.56, 0.58, 0.77 s | 4.2 s |
| 200k, 600k, and none to a node that is loading | 0.38, 0.31, 1.48 s | 0.51, 0.43, 0.35 s | 3.3 s, but see below |

A limit for each node let sixteen nodes put over 3M flows through one vault. A limit for the vault was not
enough, because a wave counted as done when its owner changed, and the next then queued behind its loading.
The last row was kept. In its 1.48 s run the step to 200 was unfinished after 5 s, when the run ended. The cause
was not found; stalls of the shared disk had that effect on runs with no move in them.

## When shards move
A lost node's shards go where there is most
room, and no others move. Apart from that, shards move only in these cases.

| Case | What happens |
|---|---|
| For 1.5 s, a node is 70% busy and 1.5 times as busy as the others. | It gives up shards until that ends. After five minutes, the next change of the pool gives it a full share again. |
| That node has a hot shard, which is one with 16 times the median's packets. | The hot shard stays, and the others leave. |
| A node is heard, but stands still for 4 s while the others advance. | Its shards go to the others, it gets none for 30 s, and `seine status` names it. |

A rescale moves shards in waves of at most 200,000 flows for each node.
