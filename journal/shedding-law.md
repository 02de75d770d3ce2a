When refusals begin was replaced by [a measured lag](bugs/k15-shedding-on-a-forecast.md). The law still says how many.

# One law for shedding

## The problem
On real machines a burst of one second cost 35% of a minute's frames and 82% of the first 45 s's attacks, beside idle workers. With
shedding off, every attack was named, at most 11 s late. [The old policy](overload.md) had 26 constants and three ways in. It aimed
at half a second of queue, sized by the rate that was saved. Where latency alone filled that queue, the rate could only fall, and
the exits compared against the fallen rate. With syncs of 90 ms, two slow seconds cost 30-45% of all later frames.

## The law
It is FAST TCP's window: take `saved × aim / wait`, where `wait = unsaved / saved` by Little's law. Overload begins at a wait of
10 s while the cluster loses ground, aims at 5.5 s (at first 7 s), and ends when the lag is under 4 s or the law allows all that is offered. Nine
constants are left. The long queue is what ends the latch: latency is a small part of it, so a cluster with spare capacity shows
at once as a short wait, and the rate is multiplied by `7 s / latency` each time.

| Weighed on paper | Why not |
|---|---|
| A threshold on the lag, or RED's ramp | The lag shows a surge only when it reaches the head of the queue, so k-fold overload queues k times the limit. |
| A proportional term, `saved + (8 s × saved - unsaved) / 1 s` | An error of 10% in the rate moves the share by 80%, and every group that the share crosses is cut. |
| Ending when no stage says that it is saturated | The store does not say so, and a starved worker mostly waits to be run. |
| No state: refuse whenever the law allows less than is offered | At a third of the pace that begins at a lag of 1 s. |

Two small terms keep the law fair. One group and 20 frames a second are taken on top, since a purely multiplicative
law never draws two taps' shares together. And the share never falls below the square of the pace, so a cluster that nearly keeps
up after an outage loses little.

## What the model found (`ingress/src/shedding/tests.rs`)
- **Leaving the longest stall out overrates a cluster that saves in bursts**, by half: the gap goes and its frames stay. Alerts took
  16.3 s. The longest stall now counts as long as the next longest.
- A grace of at most 14 s after an outage refused frames in a recovery that was slow for 8 s. It is 28 s.

## What the simulator found
Its overload seeds give the workers 1/1.5 to 1/3 of the speed that they need, unevenly, for 45 s. Of 24 seeds, these had an alert over 14 s late:

| Change, each on top of the last | Seeds | Slowest |
|---|---|---|
| Begin at 12 s, aim at 8 s, and add the free frames to the saved rate (16 seeds) | 12 | 24 s |
| 10 s and 7 s, with the free frames outside the estimate | 17 | 24.7 s |
| A spell at the offered rate suspends refusals, but overload lasts until the lag is short | 11 | 24.7 s |
| A worker's stride grows to at most twice what a round has covered. It had doubled without end while all was well, so one shard ran for 4.7 s with no save. | 6 | 17.6 s |
| Decide after 1 s of work, not 2 | 5 | 19.5 s |
| Plan a batch from each group's mean over eight batches. Trains of frames had overshot the budget, and the law has no integral term. | 5 | 17.5 s |

In those five, one node has about a fifth of the speed that it needs, and the late alerts are of the seconds before the decision, or
follow a drift of the load onto that node.

The cap on the stride broke the test of a node whose every round takes seconds: it fell 46 s behind. Lifting the cap for all cut rounds made 18 of 25 overload
seeds late, since a shorter round that reached unshed traffic was as slow as the one before, and passed for overhead. Now a round counts as overhead only if it
also had fewer packets, and only then is the cap lifted. That test passes, and 10 of 100 overload seeds are late, by up to 18.4 s. Four rules that looked only at
packet time had 2 to 11 late of 64, and all failed that test.

## Uneven workers
Those seeds were traced. The saved time is that of the slower node, so while the other has run ahead the cluster seems to save up to
1,400 frames a second where it can do 890, and then 445 once the load drifts onto one node. Two exits then let whole seconds in: a lag under 4 s,
which a thinned stretch gives at once, and half a second at the offered rate. Each row is a run of 60 to 150 seeds, and most have several knobs.

| Change | Over 14 s | Slowest |
|---|---|---|
| Losing ground judged by frames and not by packet time, which runs fast over a thinned stretch | over 12 of 60 | 18.1 s |
| Aim at 5 s | 8 of 60 | 18.5 s |
| Aim at 4 s, end at 2 s, and begin once the aim has been passed for 4 s | 1 of 80 | 15.3 s, but five tests of the model fail: bursts are refused, and refusals last 13 s too long at 3 s of latency |
| Aim at 5.5 s, and stay armed until the cluster is on time (from here on with a worker's false overhead mended) | 4 of 100 | 18.4 s |
| Reckon the wait at the slowest recent rate | 6 of 100 | 18.3 s |
| End on a short wait, and not on a short lag | 1 of 100 | 15.8 s, but refusals outlast 3 s of latency |
| End on a short wait, or a short lag while no worker is saturated | 2 of 150 | 15.8 s, and 18.1 s at an aim of 5.2 s |
| The same without the slowest rate | 2 of 150 | 20.2 s |
| End only on a short lag while no worker is saturated | 1 of 110 | 15.8 s; the next 13.0 s |
| And believe a rise after 1 s, not 0.5, and decide after 0.5 s of work | 0 of 150 fresh ones | 11.3 s, but one starved keeper cost 32 frames |
| The same, deciding after 1 s as before (kept) | 0 of 72 fresh ones | 12.5 s |

The trigger that waited 4 s past the aim changed nothing once the slowest rate was in, so it went. The slowest rate counts only after 5.5 s of
backlog, so that a burst still has its 10 s. The price is about 9% fewer frames accepted in these 45 s, partly because the queue that is left at the end is shorter.

A starved keeper could still begin an overload at a lag of 2.7 s, with no frame saved and so no rate. That now waits for a lag of 4 s, and the slowest of
60 more seeds took 13.6 s.

Seed 2025 stays at 15.8 s. Its cluster saves almost nothing for 3.6 s, which is a fault by any evidence, and then has a fifth of the speed that it needs.
Refusing at the head of the spool would bound every delay. But the thinner has by then dropped bytes on the strength of frames that would be refused.

## One starved node among several
In seeds 9500267 and 24043506402099 a tap began to shed at a lag of about 2 s, by the rate of one starved worker node. In the first, control had moved that node's shards
2 s later, and the lag never passed 3 s.

| No overload begins under a lag of 4 s while | Overload seeds over 14 s | Slowest |
|---|---|---|
| No frame is saved, as before | 0 of 100 | 12.6 s |
| Control suspects a straggler, or shards move | 2 of 100 | 18.2 s, since the other node had no room either |
| One node is saturated and all others are under 20% busy (kept) | 0 of 150 | 13.6 s |

Both seeds pass. A starved keeper can still make a tap shed (24043506422835), since nothing relieves it.

## On real processes
| Case | Result |
|---|---|
| `refusal_latches.py`, LONG: a worker at 3% for 20 s, syncs of 90 ms | Nothing refused from 5.5 s after, and 405 of 435 later alerts. But 90% was refused in the first seconds of the recovery, on the evidence of two long stalls. So a spell at the offered rate now ends overload. With the law for uneven workers: nothing refused from 1.5 s after, and 406 of 438. |
| `crowd_overload`: the only worker runs 2 ms in 300 | The slowest alert took 14.2 s, against 20-29 s. |
| `crowd_overload` on e54bf78, **still open** | 31.5 s. The worker applied about a tenth of what was offered, and nothing was refused until the lag was about 7 s, so the queue was already too long. The likely cause is the grace, which is as long as the longest stall and so waits for several of this worker's rare saves. |
| `starved_worker`, the same fault | 31 s, and not because of shedding. One turn took over 1.5 s, so control dropped the worker. Its next poll got an empty assignment, just before control let it in again, and it threw away all shards and replayed at a hundredth of the speed. A node now keeps its shards until control has decided. |
| Seed 6018595, 16 s late, **still open** | A balance gave a shard to a starved node, and control then waited 8 s for that node's checkpoints in order to take shards away. Taking them from a late straggler with no last checkpoint gained 0.6 s here, and cost 32 s of replay in a real overload, so that was dropped. |
| Seeds 7006015, 9003501, 9004112 | The verdict for a surge fired on a starved worker. It is gone. |

## Attacks within a pair
A tap that sheds withholds up to half of the misses in the pairs that it keeps, because a sample of a busy client's pairs can look
like a scan ([blind spots](blind-spots.md)). That also halved every port scan, although nothing is sampled within a pair. Such a
miss is now a `contact_discounted`, which rules on one pair count. A flag on `contact_missed` would have been simpler, but a
cluster keeps its old rules through an upgrade, and they would have counted the miss and named honest hosts.

## The price
- Under lasting overload alerts are 7 s late, where they were 1 s late.
- Ingress no longer skips stale frames when it is itself too slow. That could only double its rate, and took three constants.
