# Why alerts were late

## The problem
The [final check](first-final-check.md) and the [runs on real machines](real-machines.md) broke promise 4 in four ways: in rounds
of checkpoints on 1,000 machines, in recoveries on two cores, about 62 s into a trace, and while flows opened. We had a
guess for each and evidence for none. So we built a binary that logged every actor's turn over 60 ms with its processor
time, every call over 130 ms, and every snapshot, and laid those beside each second's slowest alert. It is not kept.

Two test beds: a whole cluster on two cores at 5.6 to 7 Mpps, and 873 worker nodes on 291 one-core machines at 2 Mpps
with 5M flows, of which a tenth froze 87 s in.

## What it found
The figures after are from runs that had several of the changes.

| Cause | Evidence | Change | After |
|---|---|---|---|
| A replay deposed the journal's leader. One pull read up to 64 MiB a source from the disk, and every heir read it again. | Turns of 0.5 to 2.6 s, and three elections in a row. A frozen worker cost 6.1 s on two cores, and a tenth of 873 nodes 6.2 s, which only the next checkpoint ended. | A turn reads about 8 MiB. The pull that is furthest behind goes first, and old entries are cached for the next heir. | 3.3 s and 2.3 s, and no election |
| All nodes sent their checkpoints at once. | Vault calls of 0.5 s, and partitions behind them: 0.44 s against 0.3 s between rounds | Each shard has its turn in a round, which lasts as long as its size needs, up to half the interval. | 0.33 s, and no bump |
| A third of the keepers led all vaults. | At 62 Mpps one vault's calls took 3 s, and alerts 1.8 s in each round. | One vault for each keeper | Vault calls under 0.5 s |
| Three replicas took the store's snapshot at the same entry. This is the delay at 62 s. | 37 MB took 0.24 s of processor time each, and 0.97 s on shared cores: an alert of 1.3 s | Each replica has an interval of its own. | 0.62 s |
| A loss or an election was followed by a rebalance on the rates of replays, or on none. | 660 more shards moved after 404 were lost, and 138 of 256 after an election. | A loss is not evened out, rates are not taken in a replay, and a new leader waits 2 s for them. | Only the lost shards, or a few |
| The backlog after an election made one round of a worker node last long enough for suspicion. | One turn of 1.5 s, with the stride at its largest after the pause | A round is cut after 0.3 s, and the shards left over go first in the next. | The simulator's case keeps its shards |

`sim/src/recovery.rs` has a case for the replay, the moves and the long round, and each fails without its change.

The first run on 1,000 machines had passed its loss by luck: the loss came 6 s after a round of checkpoints, so the replay
was still in memory.

## Wrong guesses and failures
- **The tunnel's delay after 30 s of silence** cannot have been the cause: TCP keepalives cross every connection each second.
- **Sharing reads within one turn only** was the first fix for the heirs. It left the long first turn, which alone deposes
  a leader.
- **Turns that began again with each call for checkpoints** made things worse than before. Every new leader of control
  calls a round, so through a run of elections the last shards never had their turn, and a loss replayed 53 s: 8.9 s
  against 5.0 s for the old code. A node now finishes a round before it takes up the next. That too has a case.
- **Checkpoints without rounds**, each shard at a fixed phase, were not built. They would start in a run's first second and
  cost a vault a sync on every step for ever, and the worst replay would be no shorter.
- **More frequent checkpoints when the processor is tight** were not needed: the replay's work was small beside the
  repeated reading.

## Two cores, old and new
`flows=2M` for 80 s, 20 workers on 4 nodes, data in memory files. All runs kept all five promises.

| Faults | Mpps | Old: slowest, 90% | New |
|---|---|---|---|
| Workers and keepers killed, paused or wiped for 2 s, 1.5 s apart | 6 | 5.0 s, 2.5 s; again 4.1 s, 1.7 s | 3.0 s, 1.3 s |
| The same on a disk | 7 | | 4.3 s, 2.5 s |
| Outages of 3 s and wipes, 5 s apart; the outage included | 6 | 8.4 s, 5.2 s | 6.2 s, 4.3 s |
| 200 workers, a fault every 14 s | 6.5 | | 3.1 s |

The top rate of the old code was 8.2 Mpps, and of the new 9.1 to 9.8, with other changes between them. So these runs did not
bring back the 17 s of the final check, which ran on a more crowded machine.

Spreading has a small price in syncs. At 2 Mpps with 1M flows, keepers and workers together took 105, 109 and 90 ns a
packet with it, and 103, 100 and 94 without. Batches of checkpoints were 50 ms apart then, and are now 0.5 s apart unless they are full.

## A leader's snapshot
The next check from outside had a healthy alert of 1.10 s, with 613 MB in one partition. A replica stands still for its snapshot,
about 5 ms for each MB, and staggering them does not help when it is the leader's turn.

A table that can be saved while it changes would need a copy of each entry that is touched meanwhile. A handover was already
there, and takes 30 to 120 ms. So a leader whose last snapshot was 16 MiB or more steps aside first, and the lead returns by itself.

| Old and new side by side, one run each | Old | New |
|---|---|---|
| `rate=16M`, 742 MB of state, at the leader's snapshot | 1.44 s, and an election | 0.83 s |
| `flood=150k`, at the leader's snapshot | 0.91 s | 0.78 s |
| `flood=60k`, slowest of the run | 0.49 s | 0.56 s |

Both clusters of the first row were up to 2.5 s late in their first 28 s, while the machine was compiling.

## Opening flows on two cores
With a whole cluster on two cores at 70% of its top rate, alerts of the first second took up to 1.59 s while 2M flows opened. That
second's own top rate is 4.5 to 5.0 Mpps, and it was offered 4.5 to 5.6. The profile had one hot spot, a tenth of all CPU: sources
that are read in order missed the cache in the encoder's tuple table, which only skimmed files prefetched. Packets now wait in
groups of 32. Ingress with its generator fell from 2.06-2.26 CPU-seconds to 1.60-1.95, in four alternating runs. The slowest alert
of the next two checks took 1.19 and 1.43 s, so this did not fix it. The rest of the profile is flat.

## What is left
- **Opening flows.** A new flow's first packets take twice the journal bytes of others. When 40M open in 1.1 s, 1.3 GB goes
  to three replicas, and the keepers' links set the pace: the cluster's own lag stayed under 0.25 s while the horizon fell
  1.6 s behind. With 32 keepers in place of 12, the slowest alert of the opening fell from 2.3 s to 1.3 s. The generator is not
  the limit: the busiest ingress used 0.7 of its 3 cores on average.
- **Flow tables grow together**, since all shards fill alike. With 5M flows on a node, that made rounds of 0.3 s.
- **The store's tables grow on all replicas at once.** At `flood=150k`, with 1.5 GB of state, each step added 0.2 to 0.3 s.
- **An ingress that restarts reads its file again.** After everything was killed 50 s into a generated trace on two
  cores, that took most of the 11.4 s from the outage's end.
