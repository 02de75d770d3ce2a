# A busy tap: parts that share nothing, cut by time
**Problem.** One interface of 100 GbE brings 15 Mpps. The [lanes](tap-threads.md) drained 5.6 Mpps with four threads: they decoded each frame twice, on two cores, and one address pair
fell into one lane. Four separate sources drained 12.0. In a full-size day their threads also came 1 to 7 s late. The aims were 15 Mpps through the cluster, and a drain of 40 Mpps on 16 cores.

**Neither was measured here.** All figures below are from four cores of a 32-core EPYC with a load of 25 to 170, where one binary's time moves by half from minute to minute.

## Options
| Design | For | Against |
|---|---|---|
| Each part is a source, by address pair | No serial step at all | Counts, marks, receipts and the status must join K sources. A standby must split alike, so K cannot follow the load. One tunnel is one part. A processor that feeds several rings paid 80 to 320 ns. |
| Each thread writes whole stretches of time, which are joined | No hand-over | A tuple is spelled out again in each stretch. At the 4 ns that a shipped byte costs, that is estimated to cost more than the hand-over. |
| **Threads draft stretches of time, and then write ranges of shards** | One thread reads each frame. The journal's bytes, takeovers, spool and receipts are as with one thread, so the number can change with any batch. | Drafts change cores, and the tap's own thread still dates frames and ends chunks. |

The third was built (515d9ce5). It is possible since [thinning](omitted-bytes.md) became a function of one packet. Only a tunnel's fragments need their order, so a part leaves those to the tap's thread.
Threads now double after two slow turns, where they took 4 to 24, and half of them go after 10 s without need.

## Changes
| Change | Its own gain |
|---|---|
| **Parts**, with two threads: a drain of 2M frames of the whole carrier mix | CPU: 355, 342 and 317 ns became 282, 282 and 284. Rate: 4.7, 4.8 and 5.3 Mpps became 5.9, 4.0 and 5.8. One thread took 197 to 278 ns in the next minute. |
| **A second thread merges the next run** while this one is read (78b73f7b) | It takes 22 ns a frame off the tap's thread. With two threads on four busy cores the rate did not move: 4.7, 6.0, 5.8 and 5.8 Mpps, against 4.7, 5.6, 5.1 and 5.8. |
| **A chunk is spooled only if the journal has not taken it in 0.1 s** (78b73f7b) | Side by side at 123 kpps: 454, 404 and 418 ns became 397, 369 and 376. |

A chunk stays off the disk only while a holder keeps the ring and that is under an eighth full, since a ring keeps a quarter of itself for a crash. With the default ring and whole frames that ends at about 0.3 Mpps (estimated), so faster taps still write all.
One run of 17 s sustained 0.54 Mpps, which was all that two busy cores could send, with nothing lost.

## What stands in the way
The tap's own thread keeps about 27 ns a frame (from a profile): dating and counting 6, the two censuses 6, the mark 4, and copying and encrypting the batch 8. It works in turns with the parts, which take about 200.
So 16 threads should drain 22 to 28 Mpps (estimated), and **40 is out of reach** until a chunk is ended beside the next run's parts.

## One thread: what failed
The aim was 70 to 100 ns a packet on files, from about 200. **It is missed: the rewrite that made parts possible gained nothing on one thread.** Reading, digesting and encoding the carrier mix took 102, 105 and 110 ns before, and 100, 102 and 103 after, with equal bytes.
Under Valgrind, 1,249 instructions a frame became 1,215. The estimates of each step's instructions were half of what the compiler made.

| Tried | Result |
|---|---|
| Tuples are looked up in short loops of their own, with no prefetch, since many loads could then wait together | Writing took 57 ns in place of 25. The table leaves the second cache with every few thousand frames, and few misses overlap. The prefetch is back. |
| Stamps in a vector loop, and two stores for a record | 203 instructions became 193. The loop waits for the last record of the same shard. |
| Digests in columns, with frames sorted by length | 168 instructions became about 110 |
| Bursts straight from a pcap's buffer | 91 became 86 |
| Bodies through a pen with no branches, and a copy of thinning for each kind of packet | No gain that the noise let through |
| A table of tuples with next to no collisions, as a bound | 0.18 journal bytes a packet in batches of 49,000. The paced 17.2 needs more than that, and so another format. |

| Stage, on the carrier mix | ns, in a quiet minute | Limit |
|---|---|---|
| The kernel's copy, and finding records | 14 and 9 | 0 with a ring |
| Digests, which only files have | 9 | 0 |
| Decoding | 11 | 3 |
| Sieve, thinning and bodies | 28 | 14 |
| Tuples and writing | 27 | 5 |
| All, with the small steps | 102 | 38 for a tap |

The whole process takes 190 to 240 on the busy machine. Beside the slower cores, it adds fresh pages, the census, encrypting and sending, at 5 to 12 ns each.
