# Fresh memory, and control's tick
The aim was a cluster that takes under 300 ns a packet. It was missed: the keepers alone still take more. All figures come from four cores of a machine with a load of 100 to 250, and the gains from the optimized dev profile.
So only pairs that ran side by side are compared.

## Where the time goes
In a release build of faf34aa5, `seine bench` on a carrier's mix took 236 ns a packet in ingress, 461 in the keepers and 617 in the workers. With 3,000 alerts and an outbreak of scanners it took 403, 2,452 and 2,310.

| The keepers' part, on the carrier's mix | ns a packet |
|---|---|
| Rules | 186 |
| Syncs and wake-ups | 61 |
| Fresh pages | 58 |
| The allocator and copies | 49 |
| Raft and the journal | 25 |
| Sockets | 23 |
| Decoding a file's batch again | 22 |
| Ciphers | 17 |

At a paced 100 kpps they took 2,864 ns, of which 975 were syncs and wake-ups.

## One heap for middling blocks
The workers held 990 MB for 220 MB of state, and the leading keeper 540 MB for 66 MB. mimalloc gives each thread a page for each size, of up to 4 MiB, and buffers come in all sizes.
A node with 1 GiB or more now takes blocks of 8 to 512 KiB from the C library's one heap, on huge pages. A smaller node already did much the same.

| Mix | | Keepers, ns | Workers, ns | Keepers, MB | Workers, MB |
|---|---|---|---|---|---|
| Carrier | Before | 455, 432, 384 | 553, 569, 477 | 869 to 887 | 959 to 972 |
| | After | 439, 437, 370 | 522, 522, 463 | 564 to 580 | 543 to 611 |
| Outbreak | Before | 2,413, 2,408 | 2,149, 2,259 | 1,660, 1,903 | 1,594, 1,645 |
| | After | 2,206, 2,201 | 1,956, 2,010 | 1,238, 1,325 | 1,077 |

The alerts were the same. That heap has one lock, and no node here had more than four cores. If a large node's profile shows `__lll_lock_wait`, raise the least size.

## Control's tick
Control's leader planned after each burst of messages, and each plan looks at all members, so its work grew with their square. It now waits 25 µs for each member over 64, and 10 ms at most. A small cluster is as before.
With 100 worker nodes and 64 taps, the keeper took 160 and 125 ms a second, where it had taken 180 and 146.

## Digests as bytes
A file's batch has a digest for each frame of its last second, and each replica read them as varints. That was about 97 ns of the paced 2,864, and 6 of the carrier's 474, by the profile. They are now plain words. The gain was not measured by itself.

## Tried, and not kept
| Change | Result |
|---|---|
| The C library's heap on small pages | It saves the same memory, but no CPU. |
| No huge pages at all | The keepers took 7 to 9% less, and the workers -4 to 7%. But large tables need them. |
| mimalloc's options for reclaiming pages | No gain. |
| Pulls of 256 KiB | No gain. |
| Smaller batches and less credit | About 5%, which is within the noise. |

The leader still decodes a file's batch, since that keeps a malformed one out of the journal. Rounds are no longer, since [at full size](where-the-time-goes.md) a typical alert already takes 0.75 s of its 1 s.
Not begun: a round whose cost follows its packets and not its shards, checkpoints of only what changed, and cheaper heartbeats.
