# Shards belong to nodes, and workers share them

## The problem
The starting design gave each worker thread its own shards. With one request in flight for each pair of nodes, something
on the node has to gather its workers' pulls and reports anyway.

## Options
1. **Each worker an independent client.** Simplest. By count, 200 workers x 5 groups x 5 rounds a second is 10,000
   messages a second with their answers, at the 55 us that a lone message was measured to cost: half a core.
2. **Control places shards on nodes, and a node's threads take shards from a common list in each round.** A busy shard
   then delays no other on its node, and changing a node's number of workers moves no state.

The second was built. A first version shared every round over 512 KB among the threads. At 2 Mpps that cost 96 ns a packet
against 72 on one thread, since waking four threads for 3 ms of work each starts them all with cold caches. Small rounds
now run on the node's own thread.

## Moving a shard
Two owners at once are harmless, so a move could have been make-before-break. It is not, because the simple way was
quick enough: the old owner checkpoints on request and keeps running, control flips the owner, and the new one loads and
replays a fraction of a second. Going from 60 to 120 workers with 41M open flows took 2.0 s, with a slowest alert of 0.35 s.

A node has one feed for all its shards, and rewinds it when a shard arrives. A separate feed for catching up would let
the other shards go on, but no alert can be saved until the slowest shard is there in any case.

## When to checkpoint
Control calls for a round of checkpoints when the journals have grown by four times the checkpoints' size (512 MiB at
least), or after 30 s. That bounds both the replay and the share of the disks that checkpoints take, so incremental
checkpoints were not built. The wrong guess was that this also bounds the disks: see the full disks in
[real-machines.md](real-machines.md).
