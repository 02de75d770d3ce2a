# Flows in bursts, on flat tables

This replaces [the flow table](flow-table.md), and the repeats of [a worker's cost](worker-cpu.md).

## The problem
After five minutes of the carrier's mix at 1 Mpps, a worker took 231 ns a packet against a limit of 11. The aim was half of that, and two thirds on
the default mix and on real flows. A prototype had taken slices, flows, timers and history from 73-91 ns to 25-32, so we took the layout for the cause.
**The aim was missed.** The result is at the end.

Times are ns of CPU a packet on AMD EPYC virtual machines. "Replay" is one thread that runs 256 shards on a recorded journal in rounds of 200 ms. Its machine had a
load of 30 to 100, and one binary took from 155 to 300, so variants shared one core at the same time and only their ratios count. "Live" is a whole cluster on a
veth pair, on eight cores that ran nothing but old and new side by side.

## What was built
- **A slice is unpacked into a burst** of about 2,000 packets, which lists each tuple once, as a *series*. Vectors first work out the width that a record would have at each byte.
- **Each step is a pass over the burst**: hash and load the groups, guess and load the records, compare the keys. A group is one cache line with 31 tags, and a record has 32 bytes.
  Tables grow by a quarter, in 32 parts once they are large.
- **A quiet series only moves a deadline**, in one step. The packets of any other are *turns*, which are merged and taken in order.
- **What a packet does to a flow is a pure function** of 32 bits. Its results are kept in a table that fills as traffic shows the cases, so no list of states is written by hand.
- **An entry of the history has 16 bytes**, where it had 32 or 64. An IPv4 client and service are kept whole. Anything longer is known by 88 bits of a keyed universal hash.
- **A shard's slices are one list**, so a source that sent it nothing costs nothing.

Events were equal to the old code's, byte for byte, on 683 public captures, on real flows, and on 700 s of the carrier's mix and 200 s of the default one.

## What each change gained
| Change | Measured on | Before | After |
|---|---|---|---|
| All of the above | replay, carrier | 209 | 190 |
| | replay, real flows | 199 | 166 |
| | replay, default | 82 | 86 |
| | cluster, carrier, 90 s old | 249 | 261 |
| Huge pages after 32 MiB of heap, not 256 | the same | 261 | 251 |
| And the allocator gives back only whole huge pages | cluster, carrier, 60 s old: workers | 334 | 288 |
| | keepers | 392 | 348 |
| Load the record that lies beyond a full group | replay, carrier: searching | 5.4 | 3.0 |
| Each slice uses the same slots of the walker | replay, carrier: reading records | 19.2 | 16.6 |
| A turn's packet is built in place; timers and readers are loaded ahead | replay, real flows: a turn | 14.1 | 8.1 |
| The reference decodes in columns, keeps bodies there, and skips those that nothing reads | `seine detect`, default: its tap | 79 | 40 |

**The first row of the cluster was the surprise**: the new tables gained nothing there. A worker's heap had 60 of 330 MB on huge pages. The first 256 MiB were small
on purpose, and with that gone it still had only 150. Whenever a table grew, mimalloc gave its old memory back in pieces of 64 KiB, and each piece split a huge page for good.
Finding a group fell from 16 ns to 6 once that stopped. Our first try of the option changed nothing, since it reads a bare `2048` as bytes.

**That was not the end of it.** After 300 s only 128 of 489 MB were still on huge pages: where a part of a free range has been taken again, mimalloc gives back the rest piece by piece.
And short runs had become far dearer. A cluster that read 4M packets at full speed took 690 ns for each against 369, nearly all of it in first touches, since a fresh huge page
costs a virtual machine 2 to 4 ms a MiB against 0.5. So the first 256 MiB start on small pages again. Once a minute, a thread moves the stretches that are mostly in use to huge pages,
and freed memory is kept for a minute. A table that fills up before its first sweep grows by three quarters.

A turn spent half of its time on two copies of its packet. Each read wide what had just been written narrow, and so waited for all earlier writes, among them those that missed the cache.

## Tried without gain
| Idea | Finding |
|---|---|
| Bursts across shards | Their best case is fewer shards. With 16, 64 and 256, the replay took 46, 47 and 52 on the default mix, and 156, 155 and 159 on the carrier's. So only the next shard's root is loaded ahead. |
| Turns that carry all that their step needs | The loop fell from 12.7 to 10.1, and making them cost nearly as much. It stays because merging became one sort. |
| Entering the walk only at a bare record | No change. It stays because it is shorter. |
| A stack of just-freed blocks before the allocator | 2% on the carrier's mix and 4% on real flows. That did not seem worth an allocator of our own. |
| A bit for each changed flow, to save only those | Built and removed: a third of all flows change between two checkpoints, and spreading checkpoints out needed no such bit. |
| Tables that are never swept | Not built. A sweep streams three lines for each flow that it frees, which is 3 to 5 ns a packet. Without it, ended flows would keep their sessions. |

## The result
Each row is one live run, with both programs at the same time, and includes the new evaluator of rules. Only the last has today's heap. These runs timed the workers, and did not judge the alerts.

| Workers | Age | 5a64161 | New | Aim | Resident MB of a node, old and new |
|---|---|---|---|---|---|
| Default | 70 s | 79 | 85 | 53 | 124, 166 |
| | 300 s | 66 | 75 | 44 | 118, 200 |
| Real flows | 60 s | 196 | 166 | 131 | 240, 225 |
| | 300 s | 218 | 174 | 145 | 347, 420 |
| Carrier | 70 s | 209 | 180 | 105 | 326, 312 |
| | 300 s | 220 | 188 | 110 | 448, 501 |
| | 200 s | 239 | 198 | 120 | 339, 436 |

One more run of the carrier's mix took 252 at 300 s, beside two other clusters and with no old program to compare with.
**The default mix got a tenth worse**, and a node holds more memory although its state is smaller: a flow of the carrier's mix counts 112 bytes with its history and rules, against 150.
With today's heap, a cluster took 1,075 ns a packet for a file of 2M packets at full speed, against 1,383 for 5a64161 and 1,674 with huge pages from 64 MiB on.

`seine detect` takes a 2.6th of Suricata's time on all three mixes, as it did before, and the aim was a fifth. The files were cached in small pages, and the kernel alone took a tenth to a seventh of Suricata's time.

## Where the rest goes
| ns a packet at 300 s, under `perf` | Carrier | Real flows | Default |
|---|---|---|---|
| Flows, timers and history | 71 | 63 | 19 |
| Rules | 48 | 34 | 21 |
| Reading slices | 17 | 20 | 9 |
| Readers | 11 | 23 | 5 |
| The kernel, mostly fresh pages and wake-ups | 18 | 19 | 14 |
| The allocator, copies, ciphers, rounds and libraries | 32 | 42 | 17 |

No line has more than 4%. A packet of the carrier's mix takes about 700 instructions beside the rules' 200, where the prototype took 123. That one was handed its slices decoded,
and had no readers, checksums or growth. Beside a busy sender, even the loop that only decodes runs at about 8 instructions a ns, so instructions count as much as misses.

The one large step that we see is another format. The walk, the checksum and the choice of turns cost every packet 130 instructions, and on the default mix 43 packets share a series.
A slice that listed each series with its marks and last time would let a worker skip the packets of quiet ones. Ingress would pay for that list, and the checksum would no longer cover each packet as it is applied.
