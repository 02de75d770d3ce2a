# Reading a live interface

This is about the packet socket. `capture-hook.md` has the way that most taps now take.

## When to say "idle"
A reader said that it was idle only after 20 ms of silence, and ingress looked at the clock only then or after 16,384 frames. At a
steady 1,000 pps that is 16 s, so all frames were late. Reading fewer at once would only have moved the bad range of rates. Now a
reader says so as soon as it has caught up, and only the next call waits. A scan's alert came 1.01 to 1.16 s after its packet at 60
to 6,000 pps, from `detect`, `ingest` and a pipe, of which 1 s is the wait for an answer.

A busy ring would then wake its reader for each block, so a reader rests until 2 ms after it last woke. `detect` made about 100
voluntary context switches a second up to 1,000 pps, and 480 to 710 at 50,000. [The rest is now longer](one-busy-interface.md).

## The ring
The kernel retires a block when it is full or its timer runs out, so light traffic uses a block for each period. 512 blocks and 8 ms
lasted 4 s at any rate. Blocks of 128 KiB, the least that holds a merged frame, and 20 ms take 6.25 MiB a second. With 1 GiB and
a process stopped for 13 s:

| Traffic | On the wire | Dropped |
|---|---|---|
| 1, 100 and 1,000 pps of 900 bytes | 18, 1,701 and 17,001 | 0 |
| 50,000 pps of 900 bytes | 850,000 | 0 |
| 50,000 pps of 1,514 bytes | 850,001 | 19,909, all counted |

We had not foreseen the cost of allocation: 0.14 s for 1 GiB that a virtual machine had used before, and 2.4 s for memory that it had
not. Nothing is captured meanwhile. So a capture starts on 96 MiB, in 41 to 195 ms for the whole command, and a thread allocates the rest.

| Way to change rings | Verdict |
|---|---|
| Two sockets, and a cut by timestamp | Not built. Drops during the overlap would count twice, and a clock step would lose frames. |
| **One fanout group, whose program is replaced** | Built. Each frame goes to one socket, so the counts add up. |

That thread was not enough. On small virtual machines, alerts stalled for 1 to 5 s after an ingress started, in 7 of 36 drill cases. A
kernel without preemption keeps the core for the whole allocation. We timed a process that sleeps for 5 ms on the same core:

| Before the 1 GiB ring is allocated | Its longest sleep |
|---|---|
| Nothing | 3.3 to 4.3 s, five runs |
| The process touches and frees 1 GiB | 2.9 to 3.5 s, three runs: the ring gets other pages |
| Rings of 64 MiB are allocated, and closed one by one | about 0.25 s in 8 of 11 runs, and up to 2.9 s in the rest |
| **The same, closed all at once** | 0.28 to 0.40 s, five runs |

The drill has not been repeated on those small machines. On a large one, `idle-standby` passed four times of four both before and after.

## The interface's own count
`missed` needs the interface's count at a socket's first frame, but the two counters cannot be read at once. One reading of the
interface between two of the socket bounds their offset, unless a frame was between the two counters. We take the value that most
samples allow, which unlike the most frequent value also works when frames come faster than samples. It is exact in the test on a
veth pair. It has not been tried on a real card, whose driver may update its count only every second or two.

`rx_dropped` is left out of the card's drops, since it also counts frames that were captured and then had no protocol.

## Offloads
Merged frames could be counted from a virtio header on each frame, but a ring then drops the kinds of merged frame that this header
cannot describe. So GRO and LRO are turned off. They are not restored at exit, which would turn them on under a process that has
just taken over.
