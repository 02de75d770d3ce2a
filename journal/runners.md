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
The simulator found those in the table before the change was merged.

| Guess | What happened | Now |
|---|---|---|
| A job applies one transfer piece of updates, as a turn did. | With jobs that take 80 ms and pieces of 300 bytes, central fell 23 s behind with no fault. | A step is up to 32,768 updates whatever the tuning, and a runner reads up to a message ahead (87d05ab4). |
| One pool of threads does for all jobs. | Each step took as long as a load. Three tests of cuts missed their second, a flood was refused after an outage, and a small state took 16.4 s to recover. | Steps and long jobs have threads of their own (0fb5df8b). |
| Every trial of an image is a long job. | A reshape of 64 cells no longer ended within 4 s. | Small images are tried as steps (70964ad4). |
| Any node that may have shards may have bands. | A round needs a few turns of the runner's node. With all nodes running 2 ms in every 1.2 s, alerts passed 15 s. | Bands leave a node whose turns are 0.5 s late (335e8a1b). |

One showed only in CI, after a redraw. With `journal_cache_bytes` near zero, each band read every entry from the disk again, and on a disk of 140 kB/s alerts took 15.9 s after a restart. A partition now has a cache of four messages
whatever that setting, within its usual 4 MiB and its keeper's memory. The same run takes 2.6 s.

Real processes found one more. While they copied cells for a scout on a crowded machine, two of three nodes were late once, and lost all their bands to the third. That restarted the scout twice,
and provisional alerts took 15.9 s. Now only a node that also has under a tenth of a core loses them (70a4eee1). No test pins that, since simulated nodes have no processor time.

## Figures
Release builds of faf34aa5 and of 70964ad4 with that last fix, in a model of four keepers with generated live taps. It ran on four cores of a machine whose load was 45 to 165, with its data on a RAM disk.
Each case ran once unless it says otherwise, so none is a published figure. The newer build also has that day's changes to flows and rule tables, so no gain here is the runners' alone.
Delays count from an alert's timestamp, so the promises are 1 s and 14 s. Every run named all planted attacks once and nothing else. None was compared with `seine detect`.

| Case | On leaders | On workers |
|---|---|---|
| A flood of 200,000 SYNs a second beside 200 kpps: cores of keepers and of workers | 0.60 and 0.35 | **0.32** and 0.65, of which bands took 0.30 |
| Then a tap is cut for 22 s, with 700 MiB in the store: elections of the store's groups; slowest provisional alert | 0; 10.1 s | 0; 10.0 s |
| The same at a load of 165, before the last fix | **14**; 10.4 s, and other alerts took 7.3 s before the cut | **0**; 15.9 s, and others 1.1 s |
| The one working node is frozen, with 1,178 MiB of cells and 666 MiB of shards | Not run | **7.6 s** |
| Then all keepers and workers restart, counted from their start | Not run | **5.5 s** |
| The same loss with 436 MiB of cells, before the last fix | Not run | 6.0 s |
| One keeper at a third of its speed, at 1 Mpps and half busy: slowest alert; 30 s later; elections of all groups | 5.6 s; 3 s; 26 | 3.3 s; **3 s**; 2 |
| The same at 600 kpps, with a debug build | Not run | 1.3 s; 0.8 s; 0 |
| A pool of `1..6` through a flood of 250,000 | Not run | The pool went from 1 to 3 and back, and the bands' cores from 0.01 to 0.36 and back. Alerts took 0.4 s, and **2.0 s** as it shrank. |

So the work has moved and its sum is about the same. A lost node's replay takes half of the promise at 1 GiB, so no band gets a second runner in advance.

## Two changes beside it
Both come from [the run at full size](where-the-time-goes.md), and neither has been measured.

- **A large recovery is spread** (0ad8c7d7). Where a spare node takes a lost one's place and over 200,000 flows are lost, all nodes share them by weight, up to a quarter over their share. The pool evens out after the replay.
- **The scout gives way to a slow repair** (5eb5160c). The test asked whether workers were saturated, and so missed a busy store. Now the repair must be twice as fast as the traffic whenever the cluster is what it waits for. That holds at a load of under a third, in any tier, with no estimate of the load.

## Still open
These were taken up in [slow keepers, restarts and the keepers' memory](slow-keepers-and-restarts.md), and in [many named scanners](many-scanners.md).

- **A slow keeper still makes alerts 2 to 3 s late for good.** It kept the leads of all the store's groups. A keeper counts as slow by late turns and slow syncs, and with no rule work its turns are seldom late enough. The time that inputs wait in a replica's queue would be the better sign.
- **Shrinking cost 2 s.** One node loaded two thirds of the shards and replayed eight bands at once. A replay's steps share their threads with those of level runners, which is the likely cause. They could be long jobs until the runner is ready.
- **The store's size is still bound by the keepers' memory,** and the central partition is still one cell beside its leader.
