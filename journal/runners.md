# Runners: the store on worker nodes

## The problem
Rule state was computed on the threads of the partitions' Raft leaders ([the store in cells](store-cells.md)). Keepers never follow the traffic, and rule work made leaders miss heartbeats.
[At full size](where-the-time-goes.md), a cut tap after a flood caused 59 elections of partitions, each of which discarded the scout, so no provisional alert came.

## Options
| Option | Verdict |
|---|---|
| Lend more of the leader's work to threads, and balance leads by load | Ends the elections, but the store still cannot follow the pool. Not built. |
| Cells as a second kind of shard | Changes the formats of vaults, the pool and central, and updates would wait behind rounds of up to 300 ms. Not built. |
| Runners beside the leader | Built, and kept as *home*: for the central partition, for state of formats 1 to 3, and for bands that no worker node has room for. |
| Runners on worker nodes | Chosen. No stored format of the store changes. |

The design on leaders is faf34aa5. Runners came in aeee1dc3, and work as described from 70964ad4 on. Both places share one runner, so there is no commit with runners at home alone:
a worker node that is made without `with_runners` gives that, and every seventh seed of the simulator runs so.

## Choices within it
| Question | Choice, and why |
|---|---|
| Who remembers where a runner is? | The runner. Each poll says it all again, so a new leader needs no state and no timer. |
| Where are the owners kept? | In control's map. Heartbeats alone would have needed a second path to the partitions' leaders, and a rule for a new leader of control. The price is a new map for every node at each move. |
| Who ends a move? | The partition's leader, which alone sees that the new runner is level. |
| What if the log is trimmed under a new runner? | Only a band's owner makes its images, so the trim waits for it. Any other runner is told to start again. |
| Does the leader split each entry once? | No. It cuts an entry for each band that asks, since a cache would not serve a replay. |
| One call or two for a round? | One. A runner withdraws its poll when it has news. |
| Are bands charged to workers instead of keepers? | To both. Bands go home from half-full nodes, so no cluster has less room than before. So the store's cores follow the pool, but its greatest size is still set by the keepers. |
| Standbys of keyed partitions | None for a band on a worker node. A large band at home still gets one, by the code that central needs anyway. It is at home because it is large, which is when a replay is too slow. |

## What failed
The simulator found each of these before the change was merged.

| Guess | What happened | Now |
|---|---|---|
| A job applies one transfer piece of updates, as a turn did. | With jobs that take 80 ms and pieces of 300 bytes, central fell 23 s behind with no fault. | A step is up to 32,768 updates whatever the tuning, and a runner reads up to a message ahead (87d05ab4). |
| One pool of threads does for all jobs. | Each step took as long as a load. Three tests of cuts missed their second, a flood was refused after an outage, and a small state took 16.4 s to recover. | Steps and long jobs have threads of their own (0fb5df8b). |
| Every trial of an image is a long job. | A reshape of 64 cells no longer ended within 4 s. | Small images are tried as steps (70964ad4). |
| Any node that may have shards may have bands. | A round needs a few turns of the runner's node. With all nodes running 2 ms in every 1.2 s, alerts passed 15 s. | Bands leave a node whose turns are 0.5 s late (335e8a1b). |

