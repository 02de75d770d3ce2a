# Ingress, read instruction by instruction
**Problem.** Ingress took 40 to 45% of the cluster's CPU on real flows, and a quarter on the mix `today` with networks, a feed and the history. The aim was half of that. **It is missed.** What is shipped did not change by a byte, but for [packed gauges](packed-gauges.md).

**Method.** *Real* is 4.0M frames of nDPI's flows, and *today* is `seed=4102,rate=1M,seconds=20,taps=4,today,sealed,cut` with names and gauges. The machine was a virtual Ice Lake with a load of 50 to 170 on 32 cores, so only ratios mean much.
A copy of `examples/encoding` timed the encoder alone, with the builds on one core at once. It also hashed the batches, and each build's hash was the first one's. Each figure is there twice: with AVX-512, and with that hidden, as on an older EPYC. Valgrind counted the second.

| ns a frame of a file at 4c152b40, by `perf` | Real | Today |
|---|---|---|
| In all | 1,226 | 719 |
| The kernel, mostly reading the file | 333 | 100 |
| The scan; checksums; windows of SSH and TLS | 85; 50; 34 | 11; 4; 12 |
| The picks | about 140 | about 15 |
| Writing slices, and of that one prefetch | 100, 44 | 80, 28 |
| Gauges | | 63 |
| QUIC's Initials, which are 2.2% of the frames | | about 90 |
| Digests | 61 | 28 |

Ingress searches 21% of the real frames, and five in six of those are binary.

## Changes
| Change | Its own gain |
|---|---|
| **The checksum had been vectorised across its blocks, with gathers.** Only AVX-512 has that fault, so no count under Valgrind showed it. | 50 to 13 ns of real |
| The digest's loop kept the state of a `skip`, which was more than its work. | Real: 0.91 and 0.94 of the digests |
| **The scan only stores masks.** It had appended two places for each block. With AVX-512 one permutation takes a byte of the marks, and both widths leave out a mark's first byte. | 612 to 440 instructions, and 85 to 62 ns |
| **Line ends are sifted once,** by the byte before and the three after. Four picks had each gone through all. The tables for the lines of logins come from their automaton. Tests of the edges take 16 bytes at once. | The picks: about 480 to 340 instructions. `has_login_line`: 30 to 14 ns |
| Those four together | The encoder on real: 0.87 and 0.81 with AVX-512, 0.90 and 0.91 without |
| A search of windows checked eight slices for each block. It now has pointers. | With a shorter varint, 0.98 of real in both widths |
| **Gauges in columns.** A draft holds a gauge's word itself. | 234 to 125 instructions of today. The encoder: 0.95, and 1.03 without AVX-512, which is within the noise. |
| **QUIC's keys from SHA-256's blocks,** and one room for all Initials | The encoder on today: 0.90 and 0.93 |
| [Slices on huge pages](slices-on-huge-pages.md) | Today 0.89 and 0.90, real 0.92 and 0.98 |
| A gauge is written with its record, and a piece with its head. A set of ports ends at its highest. | Today: 0.96 and 0.95, timed together |
| A spool's record has its room before it is written. | The second copy was 1.4% of a live ingress. Not timed again. |

With all of them the encoder takes about 0.74 and 0.76 on today, and 0.78 and 0.87 on real. Whole processes gain less: on a live tap with 0.14 Mpps of real flows, one run of two development builds side by side took 1,078 and 944 ns. The older one was a little before 4c152b40.

Without its first byte a mark fits more text, and each such place costs about 20 instructions. A forger could fill a segment with true marks before, and those cost more.

## Measured, and not kept
| Guess | Result |
|---|---|
| A mapped file spares the kernel's copy. | A model in C, with 180 ns of other work for each 768 bytes of a file in memory: reading took 209 and 220 ns, a mapping 256 and 252, and a mapping that is loaded ahead 172 and 167. That is 4% of real, for a process that dies when its file is cut. |
| A mapping could serve only to load what `read` will copy, since a prefetch never faults. | 248 and 268 ns in that model. Reads of 32 KiB took 242 and 220. |
| Payloads should be loaded two segments ahead, and not all at once. | 730 and 573 ns became 727 and 568, from cold memory. |
| Every second line is enough, since processors fetch pairs. | 765 and 638, or two ahead 761 and 631 |
| A burst with no tags or labels can skip their columns. | Decoding took 130 instructions for 154 on real, but 175 for 155 on today, which has labels. |
| Cutting all shifted slices to one length leaves one check. | None went, since they lie in memory. With a fold over stored flags, the windows went from 211 to 314 instructions. |
| Independent blocks of SHA-256 overlap in the processor. | The hashes took 21.5 ns for 22.5. All of that change's gain is buffers and copies. |

Not built: a memory of QUIC's keys, since fewer than one Initial in five has the ID of an earlier one; and shipping short segments whole, which would change what the reference reads.

## What stands in the way
- **A third of a file's ingress on real flows is the kernel,** and none of the ways above made that much less.
- **Every frame takes about 600 instructions in columns** with AVX2: 155 to decode, 210 for its tuple and the sieve, and 225 for its slice. A vector has four of a column's words there, and no product of 64 bits.
- **A searched segment still takes about 6,000,** of which the scan is a third. No pick has over a tenth. Far less needs a thinning that reads less, and so hides more.
