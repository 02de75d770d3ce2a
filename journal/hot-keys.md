# Hot keys, and the other hard cases

## The problem
One key's updates are applied in order, on one thread of each of three replicas. The aims were that
quiet attacks keep their delay under a hot key, and that a scanner at 50,000 destinations a second
costs at most 10% of full speed. The first holds. The second holds for 50,000 a second of wall time, and
**not when the scanner is sped up with the replay**, to about 400,000 a second.

## Delay
`seine bench -r gen:rate=2M,seconds=15,OPTION`, three runs each, on a busy 32-core machine.

| option | none | `scan=50k` | `scan=1M` | `hammer=10k` | `elephant=500k` | `pair=25%` |
|---|---|---|---|---|---|---|
| slowest alert, s | 0.28-0.39 | 0.32-0.42 | 0.54-0.89 | 0.30-0.50 | 0.29-0.47 | 0.30-0.48 |

One more round of the first three is left out. It ran while a 5 GB trace was synced to the keepers'
disk, and all three stalled for 7 s, the plain one too. That `scan=1M` run refused 32 million frames.

## Full speed
`--pace max` on a slow machine that ran nothing else, three alternating runs. The later build also
has faster ingress, so the keepers' CPU is the fairer measure.

| | Mpps before | Mpps after | keepers' ns a packet before | after |
|---|---|---|---|---|
| plain | 13.8-21.0 | 16.7-19.0 | 67-97 | 70-86 |
| `scan=50k` | 10.8-13.8 | 14.7-16.2 | 150-197 | 140-172 |
| `scan=1M` | 1.7-2.9 | 2.9-3.8 | 949-1,336 | 822-1,059 |
| `flood=1M` | 1.2-1.8 | 2.1-2.6 | 2,027-2,794 | 2,032-2,660 |

Against the plain run of its round, `scan=50k` lost 22-35% before and 11-19% after. The ranges of
CPU overlap, so the gain there is not proven. `hammer=10k`, `elephant=500k` and `pair=25%` lost at
most 8%, in two runs each.

A profile of `scan=1M` put 36% of all samples in one partition. Four changes brought that to 28%:

- The partition sorted a 64-byte copy of every waiting update at each report. Updates now stay
  encoded, and a tournament merges the shards as they are applied.
- A full set removed a member from its index for each that it added. Hash chains need no removal.
- A table tries the entry that it found last before it hashes.
- A client that repeats skips the prefetch pass.

What remains is mostly the evaluator: four additions and the claims of the rules that have fired, on
three replicas. Pruning on workers was not built. A shard sees about 40 of the scanner's attempts in
a round, and `slow_scan` keeps 200, so it could drop none. Skipping within a partition's batch could
work, and is the next thing to try.

Those runs replay a 2 Mpps trace nine times faster than it was captured, scanner included. With a trace whose own rate is
near the cluster's top (`--pace max -r gen:rate=25M,seconds=3`), the scanner stays near 50,000 a second of wall time. Four
alternating pairs on the busy machine, in Mpps, plain and then with `scan=50k`: 19.1 and 24.5, 23.8 and 21.0, 17.9 and 16.7,
18.2 and 21.0. Any loss is below that noise; the scanner is then 0.2% of the packets.

## A flood cost a partition its leader
With `flood=1M` at full speed, a run reported a partition without a leader. The slowest worker's
report can release seconds of updates at once, and a replica sent no heartbeat while it applied them.
It now applies them in pieces of 1 MiB, and takes no further command until it is done, so replicas
still agree at each command. A snapshot of a large table is still written in one go.

## A thousand rules
Rules that test a port were already indexed, and those that test a name or a prefix are cheap because
their events are rare. Stream patterns were the worst: each read every byte. All their literal openings
are now sought in one pass. CPU seconds of `seine detect` on a file of 5.8M packets, three runs:

| built-in rules, and | before | after |
|---|---|---|
| nothing more | 0.52-0.71 | 0.53-0.60 |
| 1,000 patterns on what clients send to port 80 | 4.05-4.39 | 0.84-0.93 |
| 1,000 patterns on both directions | not timed | 1.89-2.36 |

One automaton for all patterns would be faster still, but a flow's saved state would then not survive
a change of any rule. A thousand rules that all count every failed attempt stay expensive: 7,100 ns a
packet on the cluster, in one run.

## What needed no work
Tiny packets cost no more than others. Each of ten encapsulations cost at most 1.5 times the plain
mix, on the cluster and in `detect`, by the middle of the ranges. The seven rules beyond the first
twelve cost `detect` 7% (medians of nine runs: 0.527 s and 0.562 s). `seine up` with 200 workers took
0.9-1.1 s. Payload-heavy HTTP costs a little over twice the plain mix.
