How a flood is refused for lack of time was replaced by [a grant](a-grant-for-floods.md).

These three attempts were undone. [The fourth](bugs/starved-worker-makes-alerts-late.md) is in the product.

# Refusing at the head of a backlog

## The problem
No frame may be refused until the cluster is 10 s behind, and whatever the journal has accepted must be applied. At k times the top rate that was 10 k seconds of
work, so [alerts took 15 to 50 s](bugs/j39-late-at-the-onset-of-an-overload.md). A flood that a tap had spooled in an outage could not be picked out either.

## The first attempt
A cluster that lost ground got only the frames that it would save within 9 s. The rest waited in the file or the spool, and was rationed there. A spool's culled groups stayed culled to the
backlog's end, where the thinner started afresh, and the alerts were the reference's in every simulated run.

| Step | Overload seeds over 14 s | Slowest |
|---|---|---|
| The first version | 20 of 24 | 33 s |
| A writer that holds back tells its standby so, and remembers its offered rate | 17 of 36 | 24 s |
| Hot shards pay alone for less long, and a moment's idleness releases nothing | 12 of 36 | 22 s |
| The lag counts from the newest frame read, and no batch spans seconds | 10 of 48 | 18 s |

On real processes at 3.2 times the top rate, with the last step half done, the slowest alert took 12.2 s. An earlier step never caught up at 8 times: six sources took turns at holding time, and each saw no lag.
In five of the last 48 seeds refusals began after alerts were overdue, probably because a hot shard had no huge flow to pay. That breaks a check which holds today, so the change was left out. Its code is commit 31dffea8.

## The second
Each row is on top of the last, in simulated overloads of 1.5 to 3 times the top rate.

| Step | Seeds over 14 s | Slowest |
|---|---|---|
| The first attempt, but culling more once the excess adds up to one chunk's budget | 3 of 16 | 16.5 s |
| The journal's queue is sized by the slowest recent rate, and a ration repays what it took beyond its budgets | 2 of 20 | 14.8 s |
| Aiming at a wait of 4 s, on those two seeds | 2 of 2 | 14.8 s |
| No hot shard ever pays alone, on those and two more | 0 of 4 | 12.0 s, with or without the repayment, which went |
| Hot shards pay alone while the delay falls by half a second in each | 5 of 48 | 19.7 s |
| **Chunks that the recorder has already rationed can be culled again** | 0 of 40 | 13.1 s |

I had guessed that rations overshot their budgets by chance. In fact a tap spared everything but its huge flow for some seconds, and those chunks then counted as rationed and were
never looked at again. No rule for when all groups pay mended that, since the rate at which they would be saved was not known yet. Now no decision at the tail is final.

A thinned frame depends on its flow's earlier ones. So a group or a connection that is culled once stays culled until the recorder's thinner has started afresh. Groups are therefore culled only from
a backlog of up to 30 s. A longer one that fills the memory with no flood to blame still loses whole chunks.

## What is left
| Times the top rate | Slowest alerts of single seeds |
|---|---|
| 4.5 | 12.7 s, 13.2 s, 13.4 s, 13.8 s |
| 6 | 13.0 s |
| 9 | 14.8 s, 15.4 s, 21.8 s |

The lag takes over a second to show, and by then the journal has k seconds of work. Until then it looks like an election, in which frames should go to the journal. Holding back from half a second
of lag on busy workers, at the rate of the last second, is already in these figures. A pipe cannot be held back, since its writer would drop frames uncounted, and it has no spool.

A queue that is sized by the save rate throttles a cluster whose latency is longer than that queue. A worker node that stood still for 1.2 s at a time lost 37% of its frames that way. So frames are held back only while some worker node
really spends its time on packets. An overload of the keepers is therefore as late at its onset as before: they do not say how busy they are.

Refusing first what no rule would miss, such as the rest of encrypted flows, was not built. The figures so far are all from the simulator. On real processes with starved workers and a keeper killed, alerts took [17 to 31 s](promise-check-of-reshapes-and-backups.md#finds).

## Why it was taken out
`overload/quiet-tap-sheds-on-time.py` failed in two ways. Both causes were found by reading, and neither run was reproduced.

| Refused | Likely cause | What to try |
|---|---|---|
| 169,758 frames of the busy tap, at a lag of 4.1 s | A burst of new flows looks like a flood, which is refused from 3 s of lost ground. Before, the burst was in the journal by then. Held back in the spool, it could still be culled. | Cull floods from a spool only for memory, or from 10 s on. |
| 2,000 frames of the quiet tap, or two whole scans | The same rule took its scans for a flood. A source was spared only if it offered under an eighth of an even share of what the workers apply, and starved workers apply little. That rule is older: without this design, 2 of 29 runs failed too. | Done: what is saved of the source now spares it too. |

These parts do not depend on holding frames back, and returned in 5848e704: the credit for waiting updates, the charge for incidents, giving freed memory back near the limit,
the order in which sources pay for full memory, and culling a spooled flood for lack of memory.

## The third attempt
The guess was that it could return if a flood were refused only from the frames that came after ground was lost, unless an overload of 10 s still lasted. That is 90076349.
Both builds played the same 40 simulated bursts at workers that take 2,000 frames a second until the trace ends, after 34 s. These are single runs, with the frames refused and the longest lag.

| Source | Burst | Refusing at the tail | At the head |
|---|---|---|---|
| Tap | 4 times the top rate for 4 s, in new flows | 0, 12.6 s | 0, 12.7 s |
| Tap | 3 times for 12 s, in 400 flows | 0, 20.6 s | 0, 20.6 s |
| Tap | 3 times for 18 s | 7,409, 20.6 s | 63,125, 12.1 s |
| Tap | Twice for 26 s | 14,435, 16.1 s | 46,529, 12.1 s |
| Tap | 3 times for 18 s, in new flows | 43,563, 14.8 s | 65,843, 12.7 s |
| File with `--shed` | 4 times for 4 s, in 400 flows | 0, 13.0 s | 4,274, 11.2 s |
| File with `--shed` | 3 times for 12 s | 0, 20.6 s | 32,951, 11.5 s |

The cure works for a tap: it lost nothing in any run in which the tail lost nothing. A file that is held back cannot see that its burst has ended.

But no design can keep both the delay and the frames. Alerts are late only because busy workers need that long for what was kept, so to be on time is to keep less.
And when a frame must go for that, an overload that ends in the next second looks like one that lasts. Frames cannot be had again, so they are kept, and the onset stays late.
This build was not run on the scripts with starved workers.
