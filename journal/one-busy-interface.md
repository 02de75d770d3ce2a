The packet sockets' lanes that this describes are deleted: see `mirror-ports.md`.

# One busy interface, and what a live frame costs

All figures are from one virtual machine of 32 cores under a load of 40 to 100 from other work, so only those of one table or sentence compare.

## The problem
We took the one reading thread for the limit of an interface, and planned several, split by address pair. But at 1.7 Mpps of small frames that
thread was a quarter busy. The senders were spinning on the packet socket's lock: asking for 5 Mpps gave the same 1.7, at 6,500 ns a frame.

A test program sent frames of 152 bytes over a veth pair to ten rings that nobody decoded. The table has the senders' ns a frame, and their Mpps.

| Senders | No capture | One ring | A ring by core | A ring at random |
|---|---|---|---|---|
| 1 | 1,259; 0.8 | 1,681; 0.6 | 1,666; 0.6 | 1,693; 0.6 |
| 3 | 1,323; 2.3 | 1,904; 1.5 | 1,669; 1.8 | 1,889; 1.5 |
| 8 | 1,308; 4.9 | 3,998; 1.6 | 1,759; 3.6 | 1,965; 3.5 |
| 16 | 1,307; 9.6 | 6,577; 1.6 | 1,837; 5.2 | 2,019; 4.4 |

Rings of 4 MiB cost as much as those of 96 MiB, so we were also wrong to blame the cache.

## Several rings, and still one reader
Only the last was built.

| Design | Verdict |
|---|---|
| A thread and a source for each share of the address pairs | Marks, counts and takeovers would each be split, and all machines would need the same number of shares. A socket's program cannot find the pair in a tunnel. |
| Ten equal rings at all rates, chosen at random | It needs no switching and uses all memory. But a quiet link's ring would last 16 s instead of 160, and every tap's order would depend on its clock. |
| Small rings by core, with the kernel's rollover to a large one | The kernel tests for room in the current block only, so by our reading it drops the frame that fills a ring. |
| **One ring, and from 1.2 Mpps a ring by core, merged by stamps** | Nothing changes at lower rates, and nothing after the reader knows of it. |

The merge must not pass a frame in a block that the kernel has yet to hand over. Waiting out the handover's timer would add delay and trust the clock.
So a reader clears a block's first stamp when it gives the block back, and can then see the stamp that the kernel writes there.

Taking the lowest stamp would starve a ring for an hour after the clock is set back by one. So stamps count from a second before the last frame, and wrap.
A frame that is passed over for 60 ms is taken whatever its stamp.

The eBPF capture came at the same time, and has no lock. So these rings serve only where that is not permitted.

| Capture | Frames | Offered | Lost | Ingress, ns a frame |
|---|---|---|---|---|
| One packet socket | small | 1.7 Mpps | 0 | 136 |
| Packet sockets, in a burst of 1 s that includes their allocation | small | 4.1 and 4.8 Mpps | 0 | 493 and 174, with the allocation |
| eBPF | small | 5.6 and 6.8 Mpps | 0 | 80 and 108 |
| eBPF | a carrier's | 5.3 Mpps | 0 | 173 |

The busy machine offered no more. One reader would end near 12 Mpps of small frames and 6 of a carrier's, so 15 needs the threads that we did not build.
In a run over several sockets, the 111 alerts equalled those of tcpdump's capture of the same wire, but for one's time.
A standby took over from a killed writer at 1.6 Mpps with all 6,030,617 frames accepted once: between two such captures, and to and from an eBPF one.

What stays imperfect:
- The rings come one by one during the first burst, which took 1 to 3 s of CPU on memory that the machine had never touched.
- Few cores fill few rings, so a pause at such a rate drops frames sooner than one ring would.
- A clock that is set back by under a second mixes the rings' frames of about 20 ms.

## The cost of a frame
At 0.3 Mpps of a carrier's mix, ingress took 530 ns a frame, and nearly all of it was waiting for memory.

| Step | ns a frame |
|---|---|
| Prefetch a packet socket's next record, and wake every 10 ms instead of 2. The short cut for tags came with it. | 395 |
| The eBPF ring, which faulted its pages in on the first lap | 565 |
| The same, mapped before it is read | 225 to 270 |

About 50 of those are the live path's own: 15 to find and load frames, 10 for the hash, 15 for waking, and the rest for landmarks and the test for one-way taps.
Netlink, the spool and the clock do not show in a profile, and a healthy chunk is neither copied nor encoded again. The largest part of the rest is the thinner's table, with 57.

| Tried, side by side | Without | With | Verdict |
|---|---|---|---|
| "Try loading the thinner's table for a frame that is three places ahead" | 226, 255 | 238, 267 | The look-up waits a third as long, but each frame is decoded twice. |
| Waking every 60 ms instead of 20 | 226, 255 | 198, 238 | It delays alerts and the keepers' answers, and needs a larger first ring. Waking on the batches' grid is untried. |

## Doubt at a live start
A source that may have missed a stream's start ships it whole for 300 s. A file's first ingress knew that nothing came before, and a tap's did not.
That the source is missing from the map proves nothing, since a standby may start at the same moment, or a cut-off machine may hold earlier frames.
So doubt ends when the journal has accepted this capture's mark with no frame before it, unless the process has adopted a spool or forgotten anything.
A hundred segments of 1,000 bytes then take under 10 KB of the journal, and over 100 KB after a restart, as they must.
