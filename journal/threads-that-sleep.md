# Threads that sleep, and what keepers still spend
**Problem.** The cluster was to take 0.7 of a2156509's CPU, and keepers are a seventh to a fifth of it. These profiles are `perf`'s samples of time on a machine with a load of 50 to 130, so only shares count.

## Kept
| Change | Share before |
|---|---|
| **A pool of our own shares a round.** rayon's threads yield dozens of times after each round, and its caller sleeps beside them. Now the caller takes jobs too, the others sleep at once, and nobody waits for one that has yet to wake. | `sched_yield` alone was 4.9 and 7.3% of a live tap on real flows at 0.4 Mpps, and 1% of its workers. A tap has such threads only after slow turns. |
| `/proc/self/statm` stays open, and a keeper accepts only when a peer calls. | 2.5% of 100 worker nodes with little traffic, and 1% of the keepers |

## What stands in the way
| Share of the keepers | Real flows, live | `today`, files, all settings |
|---|---|---|
| Writing to sockets | 19% | 17% |
| Reading them | 15% | 20%, of which 6 are fresh pages |
| Appends to logs | 10% | 11% |
| Syncs, with the last block's copy | 12% | 9% |
| Checking envelopes | 5% | 4% |
| Checking a file's batches | | 7% |
| The rest, in which no function has over 2% | 39% | 32% |

So about half follows the bytes, and most of that is the kernel's copies. With 100 worker nodes and 64 taps at 30 kpps, keepers took 0.60 cores and workers 0.98, and that profile was as flat.
An idle cluster of five nodes took 24 ms a second, in 145 wake-ups. A third of those are the beats by which a node notices that it is starved, and a sixth watch its memory. Fewer would delay both.

## Tried, and not kept
| Idea | Result |
|---|---|
| The last block's copy in one write; direct; with `O_DSYNC` | 295, 285 and 276 µs of CPU against 302, and three sleeps each, in a throwaway program |
| More spare buffers for frames | The leading keeper mapped 300 MB for 20.8M packets and gave 160 back. That is what is on its way at once, and a longer run pays no more. |
| Envelopes for reports and images | Not built. On paper it saves 8% of the keepers before compression, and needs a new format of the partitions' logs. |
| `vmsplice` for sockets | Not built. It would save a tenth, but nothing says when a peer on loopback has read a buffer. |
