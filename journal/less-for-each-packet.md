# Less for each packet on a shard, and in the reference
**Problem.** The whole cluster was to take half of 0.6.0's CPU, so a shard's share outside its rules had to fall about three times. `seine detect` was slower than 0.6.0's.
**It fell by about a seventh on shards, which misses that aim.** The reference gained more, but not on real flows.

**How it was measured.** Recorded slices were replayed through the flows of 256 shards on one thread, in rounds of 200 ms, with no rules behind them. The hash of all events and counts was equal after every step, on five mixes.
Instructions are `callgrind`'s, for the first 6 s of *Carrier* (`seed=9102,rate=1M,carrier,taps=4,cut`) and the first 3 s of *Scans* (`seed=9103,rate=300k,carrier,alerts=3000,taps=4,cut`). Times are of two builds that ran at once on one core, three times.
The machine's load was 25 to 200, and its cores are AMD's of family 26. *Real* is a gigabyte of nDPI's and Zeek's test flows, on four shards.

## Where it went
A packet of Carrier took 930 instructions and 161 ns, beside 118 ns of its shard's rules and 175 of the store's. For each packet there are 0.42 series, 0.57 turns, 0.15 bodies, 0.085 timers and 0.11 events.

| Part | ns | What the prototype of flows leaves out |
|---|---|---|
| Reading slices | 31 | All: its input was decoded outside the timing. |
| Finding flows | 18 | Growth, which is 7 |
| Picking turns, their merge and their steps | 34 | The merge of sources |
| Timers and the history | 18 | The acquaintance of hosts |
| Copies of packets, and datagrams | 27 | All |
| Streams and their readers | 30 | All |

So the prototype's factor of three is mostly work that it did not do. In the hot loops time follows instructions, at about 0.17 ns each on a busy host. Every event that the built-in rules ask for has a handler that uses it.

## Each change
| Change | Instructions a packet | Time |
|---|---|---|
| The walk finds each record from the last, and vectors no longer work out widths for every byte. | Carrier 930 to 904 | 2 to 4% |
| Its loop calls nothing, its tables are columns, and a body with no data stays as 24 bytes. | 904 to 858 | Not timed alone |
| A datagram is put together and probed once. With it: one search that also adds, a rebuild that counts its slots, and shorter passes over series. | 858 to 795. Scans fell from 2,853 to 2,586 with all so far. | All so far: Carrier 7%, Scans 6%, the default mix 9% |
| Refusals are judged in one pass, phrases and probes are passed over by a byte, and a password's hash is inlined. | Scans 2,586 to 2,419 | Not timed alone |
| Sightings are in the flows' kind of table. Those, and the next slots of connections, are loaded ahead. | Carrier 795 to 803 | 2 to 5% |
| Data that nothing reads is judged by its kept bytes, and not filled in. | Real 1,463 to 1,315. None on Carrier. | Real 2 to 6% |
| The next record is found by shifts, and a port's own protocol is probed once. | Not counted | 0 to 3% |
| A packet's first place is noted beside its name, with no search. | Not counted | **None.** It stayed, since it is simpler to follow. |
| A long burst loads all sightings, however many. | Not counted | About 6% while 1.8M flows open in a second, with wide ranges. None elsewhere. |
| A journal's leader sums a file's batch by the same walk, and unpacks nothing. | | Keepers on Carrier: about 25 ns to 13, by `perf` |

The leader's check stays, since it keeps a malformed batch out of the journal. What is left of it waits for each record's width.

## The reference
| Change | Carrier, ns by `perf` | The default mix |
|---|---|---|
| It sifts a burst as ingress does, so ciphertext gets no body and no turn. It pushes narrow tuples and wide ones apart, and merges taps by ranges. | Its turns, bodies and pushes: 119 to 54 | 86 to 40 |
| Its heap is on huge pages from 32 MiB on. That costs up to 30 MB. | 6.9 and 6.3 s to 6.0 and 5.2 s in all | None |
| A burst that follows its clock is admitted and digested whole. | Not timed alone | |

`seine bench` now gives its reference that heap too, and lets it pack rules only as memory fills. It had packed always, which was 300 ns of its 1,011.

## Together
| Flows alone, ns a packet | Before | After | Instructions |
|---|---|---|---|
| The default mix | 46, 55, 50 | 41, 47, 42 | |
| Carrier | 124, 130, 136 | 109, 101, 133 | 930 to 803 |
| Scans | 491, 441, 435 | 430, 381, 371 | 2,853 to 2,398 |
| `today` | 193, 187, 136 | 177, 169, 126 | |
| Real | 217, 212, 182 | 185, 187, 147 | 1,577 to 1,316 |

The next two tables are of release builds on four busy cores. *Now* is ca99cde5 with the last change above, so it also has that day's changes to rules, the store and ingress.
Its alerts were a6c39c89's on the public captures, four mixes and Real, and so were its counted events on the captures, `today` and Real. The builds of `seine detect` ran side by side, and Real is one file for it.

| `seine detect` | fedd0cd | fa3be70e | a6c39c89 | Now |
|---|---|---|---|---|
| Default, 6 s | 133, 176, 136 | 237, 260, 283 | 393, 242, 323 | 256, 259, 175 |
| Carrier, 12 s | 293, 270, 273 | 621, 622, 501 | 734, 600, 586 | 508, 407, 411 |
| Scans, 10 s | 884, 979, 807 | 2,502, 2,482, 2,735 | 2,253, 2,089, 2,122 | 1,707, 1,800, 1,946 |
| Real | 243, 271, 327 | 1,158, 1,176, 1,102 | 822, 859, 906 | **924, 1,008, 822** |

Real shows no gain. A quarter of it is the kernel's reading of the file, and much of the rest is thinning and the digests of whole frames.

| `seine bench --pace max`, in turns | Whole cluster: fa3be70e | Now | Workers: fa3be70e | Now, with the store | Bytes a flow |
|---|---|---|---|---|---|
| Default | 571, 533, 602 | 441, 489, 457 | 138, 127, 147 | 162, 174, 158 | 306 to 244 |
| Carrier | 1,045, 1,136, 1,144 | 735, 663, 707 | 403, 450, 421 | 404, 349, 385 | 181 to 185 |
| Scans | 4,300, 4,124, 3,932 | 2,727, 2,356, 1,944 | 1,808, 1,739, 1,592 | 1,721, 1,454, 1,159 | 550 to 366 |

## Each stage against its limit
On Carrier, from one profile of flows alone. The limits are estimates: a place in memory is 10 ns when it is loaded ahead, a mispredicted branch 5, and an instruction 0.1.

| Stage | ns a packet | Limit | What sets it |
|---|---|---|---|
| Reading slices | 27 | 7 | Each record waits for the width of the last. A format in columns would end that. |
| Finding flows | 15 | 9 | Two places for each series and timer |
| Picking, merging and taking turns | 28 | 5 | One step for each turn, and a branch for a third of them |
| Timers and the history | 12 | 3 | Four places for each contact |
| Copies and datagrams | 10 | 2 | A keyed hash and a public suffix for each |
| Streams, without their readers | 8 | 2 | A connection's lines for each segment that is read |
| The rest, without the kernel | 11 | 1 | |

So flows are about four times their limit, and no stage has more than a quarter of their time. What is left to try is a slice in columns, and steps taken for a whole series where no timer falls within it.

## Measured, and not built
| Idea | Why not |
|---|---|
| Checkpoints of only the flows that changed | After 150 s of Carrier, saving flows and trying them took 19 ns of 750, and all checkpoints 10 bytes a packet beside the journal's 17. At best half of the flows' part would go, and layers full of dead flows would make recovery read more. |
| Rounds that skip quiet shards | With 20 packets to a shard's round, its flows, slices and bookkeeping took about 15 µs. At 1 Mpps on 256 shards that is under 20 ns a packet, and no shard is quiet. |
| Fewer fresh pages | They took 40 to 140 ns of the cluster's 900 in a run of 12 s, by what this virtual machine had handed back to its host. Most is state and bounded buffers, touched once. |
| Timers that stay narrow until they fire | About 6 instructions a packet, by the listing |

**Wrong guess:** that the walk's cost was its vectors. Without them it still had 105 instructions, since it spilled every register around the call for a body.
