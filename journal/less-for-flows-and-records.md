# Less for flows, records and the archiver
**Problem.** The cluster was to take 0.7 of a2156509's CPU on real flows, and on the mix `today` with networks, a feed and the history. Workers were 43% and 61% of those, and what they do outside the rules was to fall by half.
**A shard's whole cost fell by about a tenth on real flows and by less on `today`, and the archiver's by up to a third. That misses the aim.**

**How it was measured.** The machine had 32 virtual cores of an Intel Xeon at 2.8 GHz, no counters, and a load of 50 to 200. One build's runs differed by up to half, so only builds that ran at once are compared.
*Real* is 4.0M frames of `mix.py` on nDPI's captures. *Today* is 20.8M of `seed=4102,rate=1M,seconds=20,taps=4,today,sealed,cut`.
*Shards* means recorded slices, replayed through 256 shards and their rules on one thread, in rounds of 200 ms, with a checkpoint every 10 s and no feed. The sums of all updates and of Today's 967,109 records were those of 4c152b40 in each such run.

## Where it went
These are from `perf` on the workers of a cluster with four, in ns a packet. The load doubled them, so only shares count.

| Part | Real | Today, all on |
|---|---|---|
| In all | 1,619 | 2,443 |
| Rules and the store | about 380 | about 990 |
| Records, with their packing and saving | | about 300 |
| Slices and their bodies | about 120 | about 160 |
| Segments that wait, in the queue or behind a hole | about 140 | |
| Sightings | 12 | 43 |

No function outside the rules had over 3% of either. A packet of Real ran 2,100 instructions outside the rules, with 1.2 allocations and about 20 wrong branches by Valgrind's count, at about one instruction a cycle.
So the time goes into waits for memory and for branches, in some hundred places.

## Each change
| Change | Why | Gain |
|---|---|---|
| A segment that waits is stored without its blocks of filler, and the queue remembers how far each direction goes on. | Most such bytes were filler, copied to cold memory and back. `whole_from` ran 104 instructions a packet. | Shards on Real: 0.93, 0.95, 0.91. Checkpoints fell from 116 MB to 61, and took 0.77, 0.80, 0.76. The two were timed together. |
| The connections of due timers are loaded ahead, and so is what a connection holds back. A checkpoint loads 64 connections at a time. SIP and QUIC grow fewer buffers. | Each was a chain of four waits. | Shards on Real: 0.97, 0.98, 0.98, with other changes to rules and readers in the same builds. Checkpoints: 0.86, 0.82, 0.96. **Only the parts for checkpoints and SIP were kept;** see below. |
| The texts of records lie in one row, addresses are written by hand, and a packet with no note takes a short path. | A name was two blocks, which each stirring packet read twice only to count their bytes. | By `perf`, the general path and its texts fell from about 5.4% of the workers to 3.3%. Shards on Today: 0.97 in one pair, and checkpoints 0.86. |
| A new flow's first sight takes one search of each table, where it took three. | Its name and its place share a group. | Not timed alone. It is in the last row's 0.97. |
| Rules that only mask `flags` no longer make ingress ship PSH. | `listed_contact` handles `flow_started`. So with a feed, a segment with PSH and no body had no common class, and took the general path at both ends. | `read_rare` went from 0.9% of the workers to under 0.3%, and the journal from 24.3 bytes a packet to 23.8. With a feed alone, on `seed=12,rate=100k,seconds=25,today,sealed,cut`, it went from 17.9 to 17.2. |
| The archiver leaves records packed, sorts marks of them, and writes columns block by block. Chunks with a dictionary have a writer of our own. | A record took 160 bytes unpacked, and a row group 12 MB of cells. The crate counts a reference for each text. | The archiver: 0.85, 0.88, and with the dictionary's table of offsets 0.67, 0.66, 0.91. |
| It loads those marks and records in short loops. | With a decoding between them, each `prefetch` waited alone for its page's address. That was 8% of the archiver, and a cold tap's name about as much. | On 3M synthetic records, together with that table of offsets: 0.92, 0.93, 0.90. |
| A checkpoint's trial builds no tables of flows. | It filled them only to drop them. | Checkpoints on Real: 0.80, 0.84, 0.83. That build also loads no layer on trial. |
| A worker node's heap is on huge pages from 32 MiB on. | A miss of the TLB costs about 100 ns on this machine. | See below. |

With all of them, and that day's changes to the rules, shards on Real took 0.89, 0.91 and 0.91 of 4c152b40's CPU, and their checkpoints 0.60, 0.61 and 0.60.
The whole cluster on Today took 0.90, 0.94 and 0.81 of 4c152b40's CPU, and its workers 0.87, 0.94 and 0.77. That build lacked the two rows before the last, and had that day's first changes to ingress and the rules.

## On a quiet machine
Each commit was then timed against its parent, as whole clusters that ran at once, three times. These are the workers' CPU.

| Change | Today, all on | Real |
|---|---|---|
| The archiver's writer, as the archiver's CPU | 0.81, 0.82, 0.81 | |
| Records' texts and short path | 0.88, 0.92, 0.97 | |
| Segments that wait | | 0.92, 0.97, 0.96 |
| Sightings and flags | 0.95, 0.96, 0.91 | |
| Loading ahead, and fewer buffers | **1.06, 1.03, 1.05** | 1.01, 0.98, 1.02 |
| Huge pages | 0.96, 0.97, 1.00 | 0.94, 0.97, 0.97 |

**Wrong guess:** that loading more of a connection ahead was free. `seine detect` lost too, by 1.08, 1.04 and 1.04, so the loss lay in the path of packets and not in checkpoints.
Whether it was those loads or the larger first buffers for QUIC's hellos was not traced. Both were taken back, and what remains was not timed again.

## Huge pages
Each figure is the CPU with them over that without, of one build.

| | Real | Today |
|---|---|---|
| Workers, at once | 0.94, 1.02, 0.92, and later 0.82 | 0.95, 0.85, and later 1.02, 0.94, 1.01 |
| Workers, in turns | 1.03, 0.89, 0.95 | 0.97, 1.15 |
| The archiver, at once | | 0.95, 0.79, and later 1.29, 1.42, 0.77 |

By the later runs the machine's memory was fragmented, and the kernel compacted it for each fresh huge page. An archiver takes fresh memory for each commit, so it stays on small pages.

## What each costs
- A node may hold up to 224 MiB that it has not used, in the unused parts of huge pages. It gives them up at three quarters of its limit, and one under 1 GiB has none.
- A waiting segment with no filler is scanned and copied once more. A held one takes 64 bytes for 56, and a queue 104 for 24.
- Texts that no flow has stay until they pass those in use by 8 bytes a flow. The pass that drops them reads all of a shard's flows, and in the reference all there are.
- An archiver decodes each record twice.

## Not built
| Idea | Why not |
|---|---|
| A sorted list in place of the tree of pieces behind a hole | One-byte pieces would let a sender move a megabyte with each packet. |
| Another allocator | It is mimalloc already, behind a cache of the last freed blocks. What is left is the wait for a cold block. |
| Readers that take the kept ranges, and no filler | Filling in and searching it is about 3% of workers on Real, and every reader would change. |
| Records' flows in pages, so that growth copies nothing | About 8 ns a packet while the table grows, by estimate, for one more load at each use. |
| A memory of registered domains | `psl` has under 1%. |
| Parquet's split of bytes for the archive's counts | zstd is a sixth of the archiver, but older readers of Parquet lack that encoding for integers. |

## What stands in the way
After these changes the largest functions outside the rules are `walk`, `read_and_wait` and `Connection::data` on Real, and `find_flows`, the sightings and `take_stirring` on Today. Each has 2 to 3% of the workers.
The kernel's fresh pages had more than any of them, at 10 to 15% in these short runs.

Half would take two redesigns. Records would share the flows' table, look-up and merge, which they now repeat. And a slice would be in columns, so that no record waits for the last one's width.
