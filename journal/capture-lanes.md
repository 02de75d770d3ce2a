# A lane for each processor, and what a captured frame costs

## The problem
On the carrier's mix at 1 Mpps, capture added 567 ns a frame to the machine. That was the largest share of the cluster's cost, and 13 times the 43 ns of one copy.
It also grew with the number of receiving cores, since all of them reserved room in one ring.

The live benchmark subtracts two runs of a sender, and on a busy machine that is wrong by 200 ns. So a small sender took turns of 60 ms among several veth pairs,
each with another capture, and timed its `sendmmsg` of 64 frames. 46% of them had 1,460 bytes. Figures are median ns a frame beyond a pair that nothing captures, which
took about 2,100. They leave out the kernel's stamp, about 30, since asking for it stamps every pair. *Own* figures are `perf`'s samples in the program, its helpers and the
next locked instruction, scaled to the same speed. The machine had 32 virtual cores under a load of 40 to 120.

## The design
- Each processor writes to a *lane* of its own, with no atomic instruction for a frame. A card's queue has one processor at a time, so this is a ring for each queue, and needs no knowledge of the card.
- Lanes take blocks of 128 KiB from one pool, so one busy queue can use all the memory. The pool grows in place, and a hook's ring is no longer replaced.
- The reader merges the lanes by stamp, and lends the frames where they lie. Counts, takeovers and shedding see one stream as before, so nothing depends on the card's hash.
  A reader for each queue would have split them all. Ingress divides a busy stream by address pair instead.
- A frame for another host ends at the hook while nothing else on the machine can want it. The kernel would discard it a few calls later.
- A lane clears 32 KiB at a time, a *shelf*, before it fills them.

| Three turns of 9 s, each sender at 0.25 Mpps | One core | Eight cores | Ratio |
|---|---|---|---|
| One ring | 261, 292, 282 | 492, 500, 497 | 1.8 |
| **Lanes and shelves** | **107, 133, 120** | **126, 127, 125** | **1.05** |
| Earlier and shorter turns: one ring | 305, 232, 265 | 425, 326, 452 | 1.5 |
| Lanes alone (1ebffb3) | 221, 149, 144 | 140, 131, 188 | 0.9 |
| Lanes and shelves (484680e) | 137, 94, 98 | 118, 134, 125 | 1.15 |

Within `seine bench live` at 1 Mpps, `perf` gave 118 and 122 ns with the stamp, against 318 and 307 for 5a64161, scaled to a sender whose kernel takes 1,500.
The benchmark's own subtraction gave 253, 533, 441 and 196, against 519, 548 and 635.

## Where the time went
With lanes alone, the largest cost showed in `sock_wfree`, which is no part of capture. It has the first locked instruction after the copy, and that waits for
the copy's stores. So each frame paid one trip to memory by itself. eBPF has no prefetch, but `bpf_skb_load_bytes` clears its buffer when it is asked for bytes that a frame lacks.

| Tried on lanes alone | Own ns | Verdict |
|---|---|---|
| Nothing | 190 to 196 | |
| A reader that rests 4 or 1 ms, so that blocks stay in the cache | No gain: 173 and 179 by the sender's clock, against 175 | The reader goes from 45 to 105 and 276. |
| A load from each line of a new block; of the next 16 KiB | 161; 140 | Loads must finish before the program goes on. |
| A store to each line of a new block | No gain | |
| Clearing a new block; the next 16 KiB; the next 4 KiB | 144; 125; 134 | The slots' lines still miss. |
| **Shelves that hold their own slots**, of 32 KiB; of 16 KiB | **109**; 104 | The smaller holds one jumbo frame, and wastes nearly half. |
| Shelves, and a copy without a call for frames under 128 bytes; for all | 103; 111 | The lengths' branches cost what the call does. |
| Shelves, and frames cut to 128 bytes, as a bound | 94 | See below. |

Ending frames at the hook gains about 100: a program that does nothing costs 159 if it passes them on, and 12 if it drops them, both under `perf`, which slows everything by half.

What remains is about 30 for the stamp, 70 to enter and leave the hook and its one helper, 20 for the program, and 45 to clear and copy, less what the early end saves.
This processor's kernel guards each return against speculation, so calls are dear here. The stamp must be exact, since the merge rests on it.

**Cutting frames** would gain 15 to 45 ns in the kernel and 12 in the reader. `capture-hook.md` says why no test of one segment is exact. Ingress could
list the directions that are safe to cut, but the program would then parse each frame and look it up in a large table. We expect that miss to cost more than it saves, and did not build it.

## Native XDP and AF_XDP
Both were built and run with the ordinary sender. "Try capturing received frames with native XDP" (1352864) writes the same lanes from the driver's hook.
AF_XDP was a bare reader in C, which veth allows only in copy mode.

| Mean ns a frame | One sender, under `perf` | Three senders, twice |
|---|---|---|
| **`tcx`** | **157** | **130, 124** |
| An XDP program that only drops | 229 | 378, 517 |
| XDP into the lanes, with its own stamp | 438 | 462, 547 |
| AF_XDP, with no stamp | 924 | 440, 386 |

A veth's sender has already built the `skb`, and the driver copies it into a page for XDP. So this says nothing of a real card, where XDP would spare the `skb`.
This kernel refuses `BPF_F_TEST_XDP_LIVE_FRAMES`, and we had no card, so that gain is unmeasured. XDP is reverted, and the tap drill was not run on it. It would also need answers to these:
an interface has one XDP program, so a standby or a successor cannot capture beside the writer; tcpdump sees nothing that it drops; and many drivers reset the link to attach it.

## The reader
The merge took 25 ns a frame with four senders of the carrier's sizes, and 10 with ten senders of small frames. We guessed that its chain of comparisons was the cost.

| Tried | ns a frame |
|---|---|
| Ranking up to 63 frames of a lane at once, which shortens the chain (655f0ad) | 26. Nine of them were one prefetch for each shelf, waiting for the page tables. |
| The same, and touching a block's four shelves together | 20 |
| **The first merge, touching them together** | **21 to 24** |

Senders' frames interleave one by one, so a lane has no long runs to take. About 14 ns are the chain. The kernel maps a program's arrays in small pages only.

The thread that follows the interface took 0.8 ms for each look, or 8 ns a frame at 1 Mpps. It now surveys the machine at every fourth, or when the interface changes.

## Losses
**A ring that was only partly full.** The outside check found honest hosts named after an overflow, in two runs of four. The recorder dates a loss by the hole that a full ring leaves in the stamps,
but a lane with room in its own block went on while the others dropped. Now the first lane that finds no block stops them all, until the reader is back.

**Drops that were not there.** At 2 Mpps the drill found 71 frames that were both accepted and counted as dropped. The audit read the interface's count and the capture's at one moment,
and took an excess at three looks for hidden frames. But on a busy link some frames are always on their way. The capture then blamed another program and moved to a packet socket,
which really lost 5 to 20% in the new test. Now the capture's count is read 20 ms later, and the hook gives way only if it has another program beside it. The price is that under steady traffic,
hidden frames are found only once they exceed 20 ms of it.

**The quarter that was lost at 3.1 Mpps,** in `capture-hook.md`, came before that audit. We rebuilt its capture (d0c18cd) with a reader that takes 250 ns a frame, as ingress did, and sent 3.1 Mpps for 6 s.

| The reader waited for a core, in s | 0.7 | 2.6 | 3.4 | 3.7 | 3.9 | 6.2 | 7.5 |
|---|---|---|---|---|---|---|---|
| Lost | 4% | 5% | 36% | 16% | 35% | 47% | 81% |

That reader needed 0.8 of a core, and a machine with half again as much work as cores gives a thread two thirds. Its ring lasted 0.45 s. So starvation is enough to explain the loss, though
the run itself left no record to prove it. The two other suspects are too small. The 4% and the 36% came with traffic that began 0.3 s after the start, on the first ring, and fit the same line.
The slowest of 900 `RTM_GETLINK` calls took 45 ms, while tests made and deleted namespaces. `nice` did not help, since it counts only within a session's or a service's group.
So the systemd unit has a `CPUWeight`, and a frame now costs the reader much less.

## The top rate of one interface
Senders wrote trains of 60-byte datagrams, which the kernel cut up before the veth pair, at about 1,000 ns a frame. Each run asked for 10 Mpps, and got what the shared machine could offer.

| Reader | Offered | For | Lost | Note |
|---|---|---|---|---|
| The capture alone | 10.0 Mpps | 5 s | 0 | 19 ns a frame |
| | 4.7 | 60 s | 0 | 20 ns a frame |
| | 14.0, asked for 30 | 4 s | 13% | A ring of 256 MiB, and 20 senders |
| Ingress and a cluster | 4.2 | 60 s | 0 | Two threads beside the reader, 246 ns a frame in all |
| | 4.6; 5.2; 8.0 | 20; 15; 6 s | 0 | |
| | 10.0 | 10; 12 s | 17% | One thread, busy all the time, at 102 and 125 ns a frame |
| | 7.9; 9.2; 4.2 | 60; 12; 10 s | 33%; 43%; 10% | The reader was busy for 20 to 40% of the time. In the last run we saw why: its threads waited for cores. |

So 10 Mpps for a minute without loss has not been shown. The merge would end near 50 Mpps, and the limit is now the encoding after it, on cores that nothing else wants.
