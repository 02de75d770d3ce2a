# 40M flows that open in a second
**Problem.** In the worst day, alerts took 6.7 s while its flows opened. Each worker node called itself busy for 5 s, but used at most 4.5 of its 7 or 8 threads.

**Cause.** The journals then grow by about a gigabyte a second, so every shard is due for a checkpoint. A node saved them, and loaded them on trial, on one thread between its rounds.

**Change.** A node that is busy takes as many checkpoints at once as it has workers, within the same 16 MiB for a batch. To put them off instead would lengthen a replay just when the pool has no time for one.

The model is a 22nd of the day: `gen:seed=6,rate=2800k,flows=1800k,cut,taps=3,seconds=6`, paced, with three workers, 48 shards, one keeper and `checkpoint_after_bytes=24000000`.
All processes shared three cores of a busy machine, and the builds had no LTO. They ran alternately.

| | Before | After |
|---|---|---|
| The most that saved alerts lagged, s | 2.2, 2.1, 1.5 | 1.6, 1.7, 1.3 |
| The node's CPU outside its workers' threads, s | 1.5, 1.8, 1.6 | 1.1, 0.9, 1.3 |

It was not run again at full size, and cannot bring that within 2 s. A flow that is met in mid-stream costs workers about 2 µs and keepers nearly as much, of which a fifth is the kernel clearing fresh pages.
That is some 150 s of CPU for one second of traffic, and the store's part follows the workers'.

In 0.5.0, 40M flows at 2 Mpps once made an alert take 3.35 s, with three keepers on one shared disk, and 0.5 s without that disk. There was no room to repeat that. At a fifth of the size, on a shared disk, the slowest took 0.78 s when healthy and 3 s in a fault.
