# Slow keepers, restarts and the keepers' memory
What was left open by [runners](runners.md). All runs are of development builds, in a model of four keepers whose processes are held to a share of a core, half busy. They had four cores of a machine
whose load was 20 to 220, often two runs at once. So none is a published figure. Delays count from an alert's timestamp, so the promises are 1 s and 14 s.

## A keeper at a third of its speed
It counted as slow only by late beats and slow syncs. Without its leads it looked well, and as the preferred member it got them back: three times in 40 s.

A count in each actor's turn showed a better sign. The input of every actor on that keeper waited 4 to 70 ms for a turn on average, and 0 to 1.4 ms elsewhere.

| Option | Verdict |
|---|---|
| Each replica's own waits | Not built. They are long too where it is merely busy, as the alert log's are in a burst. |
| Those of the keeper's own actor, which has little to do | Chosen. They count as a sync of twelve times that, so the rules for slow disks compare it with the other members. |
| Whatever the alerts' delay | Not built. Keepers that share a crowded machine would trade leads for nothing. It matters only while alerts are a second behind, or after a rest. |
| A first rest of 15 s | Tried. It led again after 21 s, and alerts took 1.5 s. Now a minute, and four times the last after each relapse. |

| Build | Seed | Slowest alert | Afterwards |
|---|---|---|---|
| Before | 71 | 6.0 s | 1.5 to 3.8 s for good |
| A rest of 15 s | 72 | 1.8 s | 0.4 s from 15 s on, and 1.5 s after its return |
| 8483541a | 105 | 1.8 s | It left after about 28 s, when alerts first stayed late. Then 0.4 s, and 1.8 s after its return a minute later. |
| The same | 106 | 1.2 s | It left after about 43 s. Equal to the reference. |
| The same | 110 | 1.1 s | It never left in 45 s, and alerts took 0.6 to 1.1 s. Equal to the reference. |

Nothing was refused. So alerts are no longer late for good, but **a keeper that only just copes leaves late or not at all,** and each trial of it costs some seconds. The mark of a second is the promise itself, and should be lower.

## A restart of everything
| Seed | Rate; nodes | Slowest alert from the start | |
|---|---|---|---|
| 102 | 800 kpps; 3 | 16.7 s | Two nodes were dropped in turn as they loaded. |
| 103 | 1.24 Mpps; 4 | 16.0 s | One was. |
| 104 | 1.24 Mpps; 4 | 16.5 s | With the fix below, at twice the machine's load |
| 107 | 600 kpps; 2 | 11.3 s | Equal to the reference, as are the next two |
| 114 | 600 kpps; 2 | 18.3 s | Beside two other runs on the same cores |
| 108 | 600 kpps; 2 | 13.2 s | With a checkpoint every 15 s |

A node that loads many shards in one turn sent no heartbeat, since the watchdog spoke only for one slow shard. It now speaks for any long turn. **The row is still missed.** In seed 104 the keepers took
4 to 5 s to open their logs, loading took 4 s, and the replay 5 to 6 s. More frequent checkpoints showed no gain above the noise, and cost CPU all day, so the period stays.

## Other rows
| Case | Result |
|---|---|
| A tap is cut off for 60 s (seeds 101, 109, 113) | Alerts were on time again 66, 54 and 48 s after its return. Half load allows 60 s. Provisional alerts took 10.3 to 10.6 s, and nothing was refused. The last two were compared with the reference, and equal. |
| The same with room to grow fivefold (111) | Not judged: its nodes had too little of a core, and were overloaded before the cut. Alerts took 13.6 s from the return. |
| A worker node freezes and is killed, with under 100 MiB in the store (115) | 6.3 s, and equal to the reference |
| A flood, and then a cut tap (112) | No election of the store's groups, and provisional alerts in 11.1 s. One journal changed its leader twice in the flood, which made alerts 7.9 s late at a load of 180. |
| A hot scanner, victim, pair and flow, with a burst, at 570 kpps, under the textbook rules (91, 92, 93) | 0.45 and 0.46 s, and 1.3 s beside two other runs. All equal to the reference. The generator has no hot user. |
| Scanning that swings 1:10; a node with 1 GB of cells | Not run again |

## The keepers' memory
They were charged with the whole store, since a band goes home when its node is half full. Now each partition is charged with its bands at home, and with what the worker nodes could not hold at 30% after the loss of the largest.
That grows smoothly, so a keeper is charged before a band comes. If the pool loses more than that and a keeper could not hold its charge, no band goes home. Once the whole store would fill a keeper by half, a pool with a range counts
its bands' memory too. Only unit tests and the simulator's floods have run this. No real cluster has had a store larger than its keepers.

Large bands at home keep their standby. It is the central partition's code, and they are at home just when a replay is too slow.

## Smaller changes
- **A runner under a steady backlog** was never level at one instant, which would keep a reshape in `copying`. It is now also ready once a lap over the log gains nothing (dd0af9c4). A unit test shows that. The reshape of 55 s was not run again.
- **A replay's steps are long jobs** until then. The shrinking pool was not measured again.
- **Threads of jobs sleep at once.** A profile had idle ones spin for 1.3 ms in each round. The gain was not measured by itself.
