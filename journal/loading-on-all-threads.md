# Loading checkpoints on all threads

## The problem
A frozen worker node may cost 3 s, and [cost 5 to 8](even-checkpoints.md). The survivor asked for 8 MiB of checkpoints, loaded them on one thread, and only then asked for more.

## What was tried
The carrier's mix ran at 1 Mpps and was about 250 s old, with 300 MB of checkpoints. The whole cluster was on one virtual machine of 8 cores, and one of two worker nodes
froze. The builds took turns, but there was no time for three runs of each. The first line is a release build, and the others had the profiling profile. The old build also had one run at 345 s on a busy host, of 8.7 s.

| Build | Slowest alert, with 2 threads on a node | With 4 |
|---|---|---|
| Before | 5.8 s, 6.1 s | 6.5 s |
| **Load on all threads, with the next answer on its way** | 4.5 s, 5.0 s | 4.7 s |
| That, and no pull until all shards have come | 5.9 s | |
| Both, and log entries of 256 KiB or more are read past the page cache | 5.0 s, 5.5 s | |

**Holding pulls back was a wrong guess.** Each shard that arrives starts its pulls anew, and a pull reads whole batches, so pulls during a load looked like waste.
But they fill the journal's caches, which takes fresh pages. Without them the survivor stood nearly idle for a second after its load, while the keeper did that.

Direct reads cut the keeper's work during a load, and left the idle second. They were not kept. On a large cluster many nodes replay one journal from different times,
and the page cache serves what the replica's own has dropped. That case was not measured. They were not tried beside the chosen design either.

## Where the time goes
These come from the processes' CPU time, sampled four times a second.

| Step | Takes | Bound by |
|---|---|---|
| Suspicion | 1.5 s | `suspect_worker_after_ms` |
| The first answers | About 0.7 s, or 1.2 s with 4 threads | The keeper, at 1.3 to 1.6 cores. It reads cold logs, and in a profile of the old build zeroing fresh pages was the largest item. |
| The rest of the load, and the replay | About 2.2 s | The survivor's two threads, at 1.7 cores |

**The floor of 3 s is still missed.** A checkpoint is 15 s old on average, so half of the shards have 7.5 million packets to replay. At the 320 ns that workers took here,
that is 1.2 s on two threads. With suspicion it leaves 0.3 s for the load and for all else. Four threads gained nothing, because the keeper's reading then binds.

A large cluster should gain little, since a survivor there takes only a few shards, and each is one thread's job. It was not measured again.

What could reach the floor is to begin during the suspicion: keepers would read ahead, and the likely heirs load, once a node has been silent for half a second.
A vault could also send the oldest checkpoints first, so that one pass over the journal serves shards as they arrive.

## The share of disk writes
Nothing was changed, and it is still about 41%. The journal and the reports write about 14.5 bytes a packet, so 25% allows 4.8 for checkpoints and images, which take 10.
Flows alone take 4.3: 130 MB every 30 s. A flow's record is about 25 bytes, of which 13 are its key. Shorter times and serials might save 4 of those, and 2 of a history
entry's 16, which on paper gives 37%. The floor needs deltas of the flows, or a longer period.

## The keepers' rise with age
It was not reproduced apart from noise. At about 230 s of age, runs on one machine gave 262 to 389 ns a packet, which spans the rise from 272 to 337. The followers,
which hold no state, varied with the leader: from 37 to 69 ns. In one profile at 330 s, with the host busy, over 40% of the samples were in the kernel's wake-ups,
locks and signals to the disk, and about 15% in the rules.
