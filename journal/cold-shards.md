# Workers on a carrier's mix, and the reference's loop

## The problem
On a carrier's mix at 0.3 Mpps, a worker took 270 to 340 ns a packet, and the aim was 150. **The aim was missed.** The changes here save
5 to 15% of a shard's time, and 10 to 14% of the reference's own.

A round gives each of 256 shards about 240 packets and 20 new flows, so we guessed that a shard mostly waits for memory. That was half right. A packet
also takes 1,300 instructions, of which the rules have a third. No part of the profile is above 11%.

| Share of a worker, 70 s of that mix | |
|---|---|
| The rules and their tables | 26% |
| Reading slices, with repeats | 14% |
| Looking up and changing flows | 11% |
| Timers and the pair's history | 9% |
| Sweeping and resizing the flow tables | 4% |
| The kernel, messages, readers and the allocator | the rest |

Times are ns of CPU a packet on a shared AMD EPYC virtual machine with a load average of 40 to 90, where one binary varies by a fifth. Variants ran side by side.
"Shards" is `examples/stages.rs` on a file of 5M packets, and instructions were counted by callgrind.

## What memory costs there
| A random place in 128 MiB | Small pages | Huge pages |
|---|---|---|
| A load that waits for the one before | 212-221 | 154-156 |
| Prefetched in a burst of 32: one line, or three | 16, 23 | 12, 19 |
| The first touch, in µs a MiB | 400-510 | 39 if the host has just had the page in use, else 1,200-2,000 |

A prefetch is not free. One that stands alone among other work stalls for about 100 ns, most likely on its page walk, and those were half of the reference's reading
ahead. In a burst they overlap.

## Kept
| Change | Before | After |
|---|---|---|
| Flows take an 80-byte head with the key and hash, and the packet is built only for readers. A bare record is decoded straight into one. With bursts of prefetches in the reference and for timers, and one probe for the history. Shards, carrier | 187-201 | 177-201 |
| The same, real flows | 121-151 | 112-136 |
| The same, default mix | 46-50 | 43-46 |
| And each level of a cold shard's pointers is asked for at once, and small tables are swept each second, not four times. Shards, carrier | 162-209 | 165-193 |
| The same, real flows | 119-151 | 117-126 |
| All of that in the reference, without its rules and the kernel: carrier | 168-174 | 148-158 |
| The same, real flows | 108-113 | 88-117 |
| A lane's runs are taken in one loop: instructions a packet to apply them | 119 | 101 |
| The middle of an HTTP header's name is copied at once: instructions a packet in that reader, real flows | 50 | 28 |

The head alone saved only 3% of the instructions. The compiler had merged the two families' paths again, until the family became a constant parameter.

## Tried without gain
- One or two prefetched lines in place of three, and 32 or 128 packets ahead in the reference in place of 64: all within the noise.
- Asking the kernel for eight fresh pages at a time: 365 µs a MiB against 400 to 430.

## Not built
The gains are estimates from profiles and counts.
- **No session for a flow that nobody reads.** We took this for a large part of a new flow's 2 to 3 µs. But only one flow in seven gets a session, and
  making them is about 2% of the instructions. The rules take 3,400 instructions for each event, which is most of a new flow's price.
- **Folding repeats in the slice.** They take a worker 7 to 9 ns on the carrier's mix and on real flows, so a new format would gain it 4% at most.
- **Streaming a rule's small index into the cache** at the start of a round. A minute's keys fill about 60 lines for each lookup of a round, at any rate, and
  60 lines cost as much as the miss.
- **Counting off HTTP bodies beside the session's pointer,** which would spare four dependent loads and 4% on real flows. Every other use of a session would first
  have to settle that count.
