# Where the cluster's CPU goes

## The problem

The number that counts is packets per CPU-second of the whole replicated cluster, reading whole
packets from pcap files. The floor is twice tuned Suricata, and the goal four times. **The goal was
missed, and a paced replay did not reliably reach the floor**: see [the result](#result). Later work on
[ingress](skimming.md), [workers](worker-cpu.md), [keepers](keeper-cpu.md) and [the store](store-cpu.md) passed the floor.

All figures are ns of CPU a packet, with 3 keepers and 20 workers on 4 worker nodes, on a 32-core AMD
EPYC virtual machine that was also compiling. One binary varies by 50% from minute to minute, so
variants ran at the same time, or took turns every 100,000 frames in one process. Instructions were
counted by cachegrind. Only figures in one row or table compare.

## First look: fresh memory

20M packets, 4 taps, paced, single runs. The [baseline](baseline.md) cost 362, of which keepers 128.
The largest symbol was the zeroing of fresh pages, at 17 to 25% of all CPU. Every replica kept a
journal cache of 256 MiB, and huge pages took a keeper's peak memory to 230 MB, against 150 without.
Sharing a round of 600 KB over 5 threads cost 96, against 72 on one thread.

After "Spend less on messages and fresh memory", zeroing fell to about 2% and keepers to 50-125 MB,
but the total could not be told from the noise (378-423). What was left: ingress 140-160, workers
85-95, keepers 65-110.

## Ingress

The guess was that it waits for memory, since a packet is 880 bytes of file. Mostly not: with the
offsets known in advance, and only each frame's headers prefetched, reading and encoding took 63-69
against 59-64. It was executing about 570 instructions a frame, and that was after the first row below.

| change | instructions | ns |
|---|---|---|
| frames straight from the buffer, the encoder compiled for each family and protocol, a digest of fixed length, no `memcmp` | 545 in a bare loop | ingress's user time 135-144 to 104-125 |
| 32-bit IPv4 tuples, rare packets out of line, one multiplication for the digest, the prefetch below | 455 | 59 to 54, and 63 to 59 |
| built for x86-64-v3 | 2% fewer | the same; not kept |
| AVX-512 for the HTTP scan, with 15% on read ports | | about 1 less; not kept |

Prefetching, as the median of turns, in three runs:

| variant | 1 | 2 | 3 |
|---|---|---|---|
| as many lines as the frame has, 8 KiB ahead | 54 | 64 | 87 |
| the same, 4 KiB ahead | 57 | 67 | 86 |
| the same, 16 KiB ahead | 54 | 65 | 90 |
| into every cache level | 55 | 67 | 86 |
| and a prefetch 32 KiB ahead, for the page tables | 58 | 68 | 89 |
| and a real load 20 KB ahead | 170 | 185 | 213 |
| **16 lines for each frame, with no loop of varying length** | 52 | 60 | 80 |

Reading alone takes 33, so at most 20 remain in this loop. A cache keyed by raw headers might save half
of that. It was not built, because it would be a third decoder.

How a file was written still matters more than any of this. In 4 KiB pieces it costs 140-160 to read
and encode, against about 55. Two thirds of that is the kernel. Reads of 128, 64 or 32 KiB, and
prefetching the copy, were no better, and mapping such a file cost the same (131-171). Writing traces in
aligned pieces took `seine detect` from 9,000 page faults to 3,000, and saved 12%.

## Workers

Most packets repeat an earlier one of their slice, and only move a flow's deadline. Two designs could
use that:

- Ingress sums such packets up, and ships their times for the rare case that something else touches
  the flow. A span can end inside a slice, so a worker would often need the times anyway.
- **The worker decides.** It reads a whole span of every source first. A flow that is open, and gets
  only such packets in the span, has its deadline set once. Everything else is merged as before.

The second changes no format. A shard went from 43.3 to 29.7, and reading a repeat with one load took
it from 32.2 to 29.5 in a later run. `crates/detect/tests/steady.rs` compares it with packet after
packet. That test failed for each of four planted bugs: fragments ignored, the other direction ignored,
a shortened timeout ignored, and the last source winning over the latest.

## Keepers

At 0.5 Mpps each busy group commits once a round, which is the least that the design allows. The
keepers still wake 1,000 times a second and use a tenth of a core. That cost is fixed, so it is 200 ns
a packet at that rate.

Generated sources, 20 s, run at the same time:

| variant | keepers, 2 Mpps | workers | keepers, 0.5 Mpps | workers |
|---|---|---|---|---|
| **256 shards, 2 partitions, batches of 200 ms** | 87 | 51 | 172 | 80 |
| 1,024 shards | 91 | 61 | 176 | 103 |
| 128 shards | 87 | 52 | 169 | 74 |
| 1 partition | 79 | 50 | 155 | 75 |
| batches of 400 ms | 77 | 47 | 152 | 67 |

256 shards still give each of 200 workers one. Two partitions stay, so that a flood has two threads.
Longer batches would add up to 0.2 s to the slowest alert, which is 0.3 s.

Three small changes together took keepers from 85 to 79, and workers from 52 to 51: a channel that
does not spin before it sleeps, a heartbeat that is longer than a round, and freed memory kept for
10 s instead of 1. With that delay huge pages were tried again. They cost 110 against 86 over 6 s, and
85 against 84 over 25 s.

Handshakes seemed to repeat. They did not: the TLS library's first choice of key exchange was P-384,
and not X25519 as we had believed. Each handshake took milliseconds, or 4 ns a packet of a 6 s run.

## Result

Before the changes above (`dfab3de`) and after, alternately, on a virtual machine that ran nothing else,
though its host was shared. 20M packets at 2 Mpps in 4 files; the median and range of three runs.

| | before | after |
|---|---|---|
| cluster, real time | 361 (347-408) | 271 (261-293) |
| cluster, full speed | 303 (283-406) | 267 (230-280) |
| cluster, real time, files written in 4 KiB pieces | 437 (407-466) | 348 (331-450) |
| `seine detect`, one file | 134 (123-141) | 107 (103-112) |
| `seine detect`, written in 4 KiB pieces | 192 (191-200) | 160 (159-208) |

Ingress cost more there than in the runs below. Its user time was 104-116 on mapped files and 80-105
on copied ones, so on that host it did wait for memory. We did not find out why.

Against Suricata, on the busy machine:
`seine bench -r merged.pcap --suricata ...`, 14M packets at 2 Mpps in one cached file, three runs each.
Alerts equalled the reference's in all. The ratios are Suricata's CPU time over ours.

| traffic | pace | ingress | keepers | workers | cluster | `seine detect` |
|---|---|---|---|---|---|---|
| default | real time | 74-94 | 85-92 | 47-52 | 1.65x, 1.80x, 2.29x | 5.6x, 5.6x, 6.0x |
| default | full speed | 63-92 | 70-83 | 43-51 | 2.17x, 2.29x, 2.29x | 4.7x, 5.4x, 5.9x |
| 15% on read ports | real time | 91-99 | 97-106 | 61-65 | 1.45x, 1.54x, 1.78x | 4.6x, 4.9x, 4.9x |
| 15% on read ports | full speed | 78-98 | 71-93 | 54-62 | 1.80x, 1.95x, 2.09x | 5.0x, 5.4x, 6.2x |

Four times Suricata would be about 100 ns, and the reference alone takes three quarters of that.
What is left is spread thin: the store about 28, the journal's bytes on four TLS hops and three
disks, and wake-ups. The next step would be fewer Raft groups on the path of a round.
