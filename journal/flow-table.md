Replaced by [flows in bursts](flows-in-bursts.md).

# The flow table

## The problem

Every packet looks up a flow. The same code has to be one table of 40M flows in the reference and a
thousand small ones on workers, give identical events both ways, and stay under 80 bytes a flow.

All times are ns a packet from `examples/flow_speed.rs`, on a shared 32-core EPYC virtual machine
whose load average swung from 2 to 37. Variants ran side by side. Differences under about 15% are noise.

## What was built

- **Linear probing over 32-byte slots that hold the whole flow** (14 bytes of key, 18 of state). The
  address is known from the hash alone, so it can be prefetched. `hashbrown` was ruled out without a
  run: it has control bytes apart from its slots, and offers no prefetch.
- **Any size, not powers of two.** Doubling would swing between 46 and 91 bytes a flow at the same top
  load. The table grows at 70% to 44% and shrinks below 40%, which is exactly 80 bytes.
- **Sixteen parts above a million flows**, so that a resize copies a sixteenth. The longest pause on
  the way to 40M flows was 29 to 281 ms over three runs.
- **A second table with 64-byte slots** for IPv6 and zones, from the same generic code.
- **Sessions only when needed.** A lone SYN or SYN-ACK keeps its sequence number in the slot. A flood
  on port 80 therefore costs a slot a flow, and not the 324 bytes measured for a flow with a reader.

## What was tried

Packets spread evenly over 5M flows, two runs each, with the system allocator.

| Variant | 1 table | 1,024 tables |
|---|---|---|
| prefetch 1 cache line | 60, 56 | 48, 54 |
| prefetch 2 lines | 40, 42 | 32, 34 |
| 2 lines, no huge-page advice | 46, 52 | 41, 32 |
| 2 lines, homes aligned to groups of 4 slots that are compared without branches | 43, 52 | 39, 36 |

A second series:

| Variant | 1 table | 1,024 tables |
|---|---|---|
| 2 lines | 44, 47 | 29, 33 |
| 2 lines, top load 62% in place of 70% | 43, 47 | 34, 35 |
| **3 lines** | 44, 37 | 29, 25 |
| 3 lines, 32 packets ahead in place of 16 | 35, 35 | 24, 27 |

The first guess was that mispredicted probe lengths were the cost, hence the groups of four. They
gained nothing, and were slower on skewed traffic (32 and 45 against 25 and 30). The profile had 58% of
the lookup loop on the first load from a slot, which fits probes running past the prefetched lines. The
one-line variant bore that out, and a third line was the cheap fix.

Prefetching 32 packets in a burst and then processing them beat a rolling window of 16 on one table
(30 to 38 against 37 to 48, three runs) and made no clear difference on shards.

**The allocator matters more than any of these.** At 40M flows a shard's table is about 2 MB, too small
and unaligned for our own `madvise` to cover a huge page. With glibc's allocator 1,024 shards took 87 and
72 ns; with `mimalloc`, which the binary uses, 47 and 39, for a peak resident size of 2.9 GB against 2.5.

## Where it stands

The aim was 15 ns at millions of flows. Skewed traffic takes 17 to 21 at 5M flows and 22 to 34 at 40M,
and even traffic takes up to twice that. What remains is mostly waiting for memory: in the profile the
prefetching function itself, which does little else, had the largest share.

## What a flow takes
| A flow | In memory | In a checkpoint |
|---|---|---|
| IPv4 | 46 to 80 bytes | 24 bytes |
| IPv6, or in a zone | 92 to 160 bytes | 52 bytes |
| IPv4 with an FTP or HTTP reader | about 510 bytes | about 150 bytes |

An answered TCP flow takes about 170 bytes more until each side has sent its first data.
A service that a client has reached costs as much as a flow, and a set of credentials as much as an
IPv6 flow. Each attempt or probe also holds a 48-byte timer (IPv6: 72 bytes) for up to a second.
