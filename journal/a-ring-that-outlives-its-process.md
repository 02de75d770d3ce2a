Its addresses, its dismissals and its sparing of the disk were replaced by [what lies with a ring](what-lies-with-a-ring.md).

# A ring that outlives its process

**The problem.** A killed ingress lost the chunk that it was filling, up to 0.32 s, and every frame until the next one captured (`taps/crash-without-*`). Those frames cannot be replaced.

## Who keeps the kernel's objects
| Option | Result |
|---|---|
| Pin them in the BPF file system | Not built. The unit's user may not write there, containers seldom mount it, and a pin does not keep the port promiscuous. |
| Attach without a link, and find the maps by their ids | Not built. That takes `CAP_SYS_ADMIN`, and nothing would ever clean up. |
| systemd's store of descriptors | Not built. It serves one service manager, so a second way would be needed. |
| **A child that holds the descriptors** | Chosen. It needs no right, keeps the promiscuous socket too, and can end by itself. |

## How the next one goes on
It adopts the ring where it is. To start a new one and merge the two would double the memory, and need the overlap of feeds. The pool holds a bookmark, in two copies so that a kill tears neither.
A block goes back to the kernel only after the bookmark has passed it, and that moves when the recorder says that a chunk is on the disk.

The bookmark need not be exact. It moves in steps of 10 ms and lags the spool, so the next capture reads some frames again. To the journal that is a second capture of one interface which began a little before the first ended,
and the takeover already cuts those exactly. No new seam was needed: the recorder only dates its start from the bookmark.

## What failed
- **Replacing an adopted ring of another size at once.** Its holder was dismissed while it had unread frames, and a second crash lost 2,630 of 65,380. An adopted ring now keeps its size.
- **Keeping every unspooled frame** was dropped on paper. At 100 Gbps 0.3 s is 3.7 GB, so it would drop frames that are sure to come for the sake of a crash that is not. Read frames get a quarter of the ring.

An orphan beside a running capture would grow stale, and a later start would count its drops though the other had those frames. So a running capture dismisses orphans once a second.

## Packet sockets
They came second, with the same holder. The kernel's ring has no room for a bookmark, and it resets a socket's counts at each reading, so both lie in a small shared file. Two things had to survive a second reading:
a block is known by the kernel's number for it, since a kept block and a new one have the same status, and a frame notes that its VLAN tag has been put back.

With a ring of 1 MiB, 20 runs of 20 counted 800 to 2,700 frames of 61,000 as missed. A socket uses a block every 20 ms, so its quarter held 40 ms, where a batch takes up to 0.32 s. It needs 8 MiB.

A socket's first ring is replaced by a larger one. Its holder went with it, so a crash in the next 0.3 s cost 384 and 704 frames of 40,000. The first ring now takes no more frames, but is held until all that it has is spooled.
The next process reads both, if one process made them and the second still has its first frame.
At first it took only a stopped ring for the earlier one, and 4 runs of 11 still lost frames: both rings run for 20 ms. With that mended, 30 runs of 30 lost none, where the old build failed 4 of 5.
A hook that gives way to a socket is not kept so: a crash just then still costs frames, which are counted.

## A wrong guess: that any overlap will do
[The check of the promises](promise-check-of-format-8.md) found frames lost with no count: 60 of 32,602 in ten crashes, where half of the frames had a twin 25 ms later. All tests here had sent frames that differ.
An adopted ring began about 10 ms before the seam, so most of the mark's edge had no copy in it, and struck new twins instead. Those then moved the edge's middle past the seam, which dropped other frames too.

Two changes end it. The ring keeps 150 ms more, so the next capture holds the whole edge. And on one interface, a frame whose copy may be missing strikes nothing over 1 ms past its time, which also covers a ring that had no room.
They were made together, so neither has a figure of its own.

## A false drop after a crash
In a full run of the tests of 56962c97, `crashes-lose-captured-frames.py socket` had all 61,450 frames accepted, and also 100 `kernel_drops`, which is one of its sender's bursts. The gap lay at about the last restart, and withheld two scans.
It held 24 times beside the other tests, and 108 times with 36 copies and 40 busy loops on 32 cores.

**The cause.** The kernel forgets a socket's count as it answers, and the process then added the answer to the ledger. A kill takes effect as a system call returns, so it could come between the two, and more often on a busy machine.
The ledger then lacked those frames for good. Each later process read more frames than the ledger had, which the audit took for as many hidden ones. Drops could be lost in the same way.
A preloaded library that kills just there (`socket counting`) gave the same gap of 0.1 s at three restarts of five, with 1,600 false drops in all. Now the kernel writes its answer straight into the ledger, where it already counts. That case held 20 times of 20.

| Also found by reading | Cure |
|---|---|
| A full ring's drops counted for the 20 ms in which its successor had those frames. This was the first suspect, but that script replaces no ring. | They count only until the successor has started. |
| The drops that need not outlive a crash were a fresh count less the untold ones of an earlier count. Those between the two were taken for told. | The reader names the told ones, and counts nothing. |

The other suspect was a burst that waits in the kernel's queue through three looks. By my reading that queue is emptied at the processor's next interrupt, so it cannot.

## A holder that has died
Batches stay off the disk for 0.1 s while the ring would keep them. That asked only whether a holder had been started. It now polls the holder's connection at each such decision.
A container's first process starts no holder, since the kernel would end it in the same instant.
