Its repeats were replaced by [flows in bursts](flows-in-bursts.md).

# What a packet costs a worker

## The problem

Worker nodes took 35 to 40 ns of CPU a packet, and the aim was 18. **They now take 28 to 30 paced, and 23 to 28 at full
speed**, part of that from the transport's own changes.

Counting showed where the [first short cut](cluster-cpu.md#workers) fell short. Of 16M packets only 7% had to be decoded, but
19% were merged and looked up, because a flow that started, ended or carried data in a span lost the short cut for all of it.
Every other packet still cost a 16-byte step, and a pass to drop it again.

All times are ns a packet on a shared AMD EPYC virtual machine with other builds running, where one binary varies by a third.
Variants ran side by side. "Shards" is `examples/stages.rs` on small pages, mostly as the sum of each round's best of seven.

## Repeats: assume, and go back

A bare ACK or datagram like an earlier one can only move its flow's deadline, unless the flow is replaced, refused or
forgotten in between. A FIN, a RST on an open flow, data and timers all leave that true. So the reader keeps nothing
of a repeat but the run's last time. Only a run's first packet is merged, and the deadline is moved when the merge leaves
the stretch. Each packet that is applied says until when its flow is safe. If a run of that flow may reach further, all
readers go back to the start of their stretches, and the rest of the span is taken packet by packet.

| Shards | one tap | four taps | `flows=500k` |
|---|---|---|---|
| decide beforehand, by a lookup and a set of unsteady flows | 20.3-20.7 | 20.4-20.8 | 30-36 |
| **assume, and go back** | 16.2-17.3 | 16.7-17.0 | 27-32 |

The price: rules on the `packet` event decode every packet in full, and a worker with one takes 89-96 against 81-84.
`crates/detect/tests/steady.rs` failed for each of nine planted bugs. Two of them survived the random traces, and got a
scripted test.

The loop over repeats stays at 3.2, also on a trace of one flow. A record's width is known only from its own bytes, which is
a chain of about ten cycles, and the loop has about 70 instructions. Going from 100 instructions to 75 gained under 1 ns, and
to 68 about 1%. Only another format would help much.

## The rest

| Change | Measured on | Before | After |
|---|---|---|---|
| Prefetch a span's due timers together, and remember the first timer | shards, `flood=100k` | 31.0-31.6 | 28.9-29.6 |
| One probe a packet, and a resize that gathers flows without a branch | shards, `flows=2M` | 52.9-53.2 | 50.7-52.6 |
| Count off HTTP bodies without building their payloads; 88% of segments with data are such | shards, `read=15%` | 24.3-25.2 | 21.3 |
| Cancel an attempt's timer if it is among the last 16 | cluster | 33.3-37.1 | 30.8-34.6 |
| Move a flow that is found to the front of its probe | `seine detect`, user time | 54-60 | 49-56 |
| Prefetch a shard's slices | shards, cold, `rate=200k` | 40.0-40.9 | 37.4-37.7 |
| Test a frame's kind before looking for its run | shards, `flows=2M` | 49.8-50.1 | 46.7-47.5 |
| Share a round among threads from 8 MiB, not 2 | cluster, four files, full speed | 22.6-25.2 at 26-27 Mpps | 20.6-21.6 at 27-28 Mpps |

Each thread has its own heap, so sharing also costs fresh pages.

## What failed

- With 5M flows, 40 to 60% of decoding sat on the prefetch instruction, so the guess was page walks that did not overlap.
  Prefetching a whole stretch in one burst changed nothing (69.8-75.0 against 70.6-76.7), and two lines in place of three
  were slower.
- Huge pages from the start: 40 against 43 with 500,000 flows, but 42 against 32 on the default mix and 177 against 114
  with 5M flows, one run each.
- Working out the merge's next winner before the lookup, a key's size kept in its hint, and a test of the ports before the
  protocol: no change.
- Saving by bit masks of the slots in use: no change. A flow takes 15 to 17 ns to save and 20 to 27 to load, or up to 160
  into fresh pages.

## Result

`seine bench`, the commit `e7c5cf0` and this one at the same time, three runs each, with a load average of 15. At full speed
they took turns. Alerts equalled the reference's in all.

| 2 Mpps for 8 s | Before | After |
|---|---|---|
| one file | 36-40 | 28-30 |
| four files, 10 s | 39-42 | 28-30 |
| one file, full speed | 41-43 | 25-28 |
| four files, full speed | 40-46 | 23-26 |
| `read=15%` | 49-55 | 40-45 |
| `read=90%` | 127-138 | 81-87 |
| `flows=500k` | 53-61 | 44-51 |
| `flows=5M` | 136-153 | 113-127 |
| `flood=100k` | 70-85 | 61-74 |
| `rate=200k` | 119 | 95-101 |

While 5M flows opened, the slowest alert took 0.28 and 0.38 s. In the third run it took 2.07 s in both clusters, which shared
a disk.

What is left of the default mix: the kernel and the transport 28%, repeats 13%, rules 11%, timers and new flows 11%, decoding
10%, merging and lookups 8%, readers 6%, and the rest in small pieces. In a flood the largest item is a cache miss in a rule's table
for each failed attempt.
