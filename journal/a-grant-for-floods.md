The grant was [replaced by a trial](hold-then-refuse.md).

The grant was [redesigned](a-grant-that-holds.md).

# A grant of work for floods
**Problem.** A flood was judged by the damage that it had done. Nothing was refused until 3 s were lost, a flood had to be an eighth of the frames, and it was let in again on trial.
In the [scale model](../testing/scale/README.md), a flood that stands for 8 Mpps made alerts 20.9 s late, and cost 21.6M other frames and 555 of 3,072 attacks (faf34aa5).

## How much can the cluster take?
| Option | Verdict |
|---|---|
| The workers' busy time alone | Keepers fill first. And a node that is 45% busy by its CPU said 15 to 20%, since a short job runs on saved-up credit. Kept as one of two measures. |
| A busy time for each keeper | Threads, syncs and a process's share of a machine all differ, and the store's work is about to move. Not built. |
| Feedback on the lag alone | At twice the capacity, three batches are in before the first shows its wait. That is 1.25 s on paper, and seconds at 150 Mpps. |
| **The wait of a batch, as in a queue** | Chosen. A batch waited 45 ms unthrottled, and about 120 ms at half load. `w / (w + 0.12)` needs nothing from any keeper, and gives the true rate once there is a backlog. |
| The best such figure of 5 s, as in BBR | Built first. It granted over 1.8M, so the whole flood was let in, and the onset took **3.3 s**. It was dropped, a new flood got a third of the room, and the bucket went from 0.5 to 0.2 s. |

Fixed costs make an idle cluster look small by both measures, so there is a least grant until it has really fallen behind. It lets the brief's scanner through.

A flood that fits within 90% is taken whole, since frames come before delay. One that does not gets half of the room. That factor of two is also what keeps a wrong price from making the grant swing.

## The first batch
At 150 Mpps, one batch of 0.2 s is seconds of work. A gate that goes by the batches before is always that late, and again at each new victim.

| Option | Verdict |
|---|---|
| End a batch early once it is unusually large | About 0.6 s of work still gets in, on paper. |
| Widen a moving flood to its enclosing prefix | The model's victims share a /2, whose blind spot would hide most scans. |
| **Count each chunk as it leaves the spool, and cull it there** | Chosen. The gate for backlogs was there already. It needed one bit for each frame of a sifted chunk, so that a receipt can number the spared ones. |

Thinning has no state any more, so that gate lost its rules for whole connections and its memory of groups.

## What is a flood?
Four times the usual, in flows that are no conversations. Three guesses were wrong.

- **As a capture opens, all flows look new.** The model lost 699,826 honest frames to sets such as "segments to 100.64.0.0/10". Now nothing is a surge while the rest has surged too, and IPv6 is narrow only from a /40.
- **A description can be too exact for the past.** Clients that count upwards gave a new /21 every two seconds, and 612 honest queries were refused. The past is now asked only about the end that names the set.
- **Replies hide behind their flood.** In hindsight a SYN-ACK starts no flow, until its SYN is refused. Memory then filled, and other pairs paid. An answered set is now refused with its replies.

## Disks
A tap had stopped refusing anything for the disks, because it took any busy resolver for the flood that had filled them. A surge is no such guess: it is new, and no conversation. So surges now pay at once, and all else still waits in the spool.
`so_does_one_that_would_fill_the_disks` has its live tap back, as in fa3be70e, and the three scenes of honest queries still lose nothing.

With the flood refused, a keeper that held both vaults and no partition then filled its disk with checkpoints, as the others had room.
The room for checkpoints now counts each keeper's own vaults, and goes by the fullest disk while all are tight. A new leader of control still sets no such limit until it has heard of the disks.

## What a fault must not do to the grant
| Seen in the simulator | Change |
|---|---|
| As a spool's backlog is worked off, each batch waits longer than the last, which passed for a cluster that falls behind. | It must also lose ground. |
| One hiccup of 0.25 s passed for its speed, and a flood at 80% lost frames. | That speed is mixed with the usual one, and the limit went from 85 to 90%. |
| Control stood still for 12 s beside busy workers, and then granted nothing. | Any pause of over 2 s is a stall. |

With real processes, one tap's burst used up the grant, and a quiet tap lost its scanners (`quiet-tap-sheds-on-time`). A surge with under an eighth of an even share of the work that made the backlog is now left alone.

## Figures
Single runs of debug builds with optimisation, on four cores of a machine at a load of 70 to 190. So they show the kind of change, and are no benchmark. The limit is 1 s.

| Run | Slowest alert | Other frames refused | Attacks missed |
|---|---|---|---|
| 8 Mpps, faf34aa5 in a release build | 20.9 s | 21.6M | 555 of 3,072 |
| The first grant | 3.3 s | 699,826, all as the taps opened | 0 |
| With the stricter surge and the smaller first grant | 2.3 s at the onset, and 1.7 s later on | 0 | 0 of 3,071 |
| With a quarter of the grant at first, news of it at once, and cells on the workers | 2.2 s at the onset, and under 1 s afterwards | 0 | 0 of 3,071 |
| 11df292d, in which the grant grows more slowly | 1.2 s at the onset, and **10.2 s** from 40 s later | 0 | 0 of 3,070 |
| 10 Mpps that moves every 3 s, with the second of those | 1.2 s at the onset, and 0.8 s afterwards | 0 | 0 of 3,071 |

In the fourth run the flood's own first batches had raised its grant, so two of three taps refused only after 2 s. That growth now waits for a mean of 2 s.

## What is missed
- **The onset in the model** is over its limit. A SYN cost those workers about 25 frames, not 11.
- **The grant can grow too far.** A throttled worker says 25% at three quarters of its share, so in the last run over half of the groups were let in. One node then passed for a straggler, and shards moved for 50 s, also after the flood had ended.
  Untried: let the grant grow only while the whole flood would fit twice, and go on measuring while shards move.
- **A refused frame** cost a captured tap about 600 ns in such a build, at 200,000 a second, where the aim is 50. A third was the gate. A forged SYN has since stopped touching the table of flows. No release build was measured.
- **A plain overload** of 1.5 times refused 55% in one run and 30% in another, as the machine's speed drifted. The edge between kept and shed groups swung from 30 to 70% within seconds. The workers' profile was flat, with 3.5% in blind spots. Groups are still weighed by frames, not by work.
- **An idle cluster that is very small** takes a flood whole until it has fallen behind, since it has the least grant. Workers of 2,000 frames a second were 9.6 s late.
