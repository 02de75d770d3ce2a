Its one ring for all cores is replaced: see `capture-lanes.md`.

# Capturing without a packet socket

## The problem
On a live tap the kernel's part of our capture cost 460 to 680 ns a frame, as much as Suricata's, against a budget of 330. We took that for the
copy into a cold ring of 1 GiB, and planned to cut bulk packets to their headers with a socket filter.

## What the cost is made of
One thread sent to several veth pairs in turns, each with another capture. Five of eight frames had 1,400 bytes, and the rest 66. Figures are the
median ns a frame beyond a pair that nothing captures. Repeats agreed within a tenth, though the machine was busy.

| Capture | ns |
|---|---|
| Packet socket, whole frames, in a fanout group with a program, as we had it | 490 to 530 |
| Without the group | 410 to 440 |
| and a ring of 96 MiB, or of 4 MiB | 403, 437 |
| and frames cut to 152 bytes | 340 to 370 |
| and blocks of 2 MiB, or a reader that sleeps and never polls | 340, 343 |
| A filter that rejects every frame | 140 |
| An empty program at the `tcx` hook | 47 |
| A program that copies 152 bytes into a mapped array | 94 |
| The same with whole frames, in an array of 256, 16 or 4 MiB | 161, 172, 166 |
| **The program that we ship**, as root and with `CAP_BPF` alone | **189, 201** |

So the guess was wrong. The ring's size is free, and the copy is a seventh of the cost. The rest is spread over a dozen kernel functions and
three locks. This processor's kernel guards every return against speculation, so a call costs 15 to 20 ns; other machines may gain less.
A perfect socket filter would have ended above the budget.

## The design
A program at the traffic-control hook runs where a packet socket would, with the same stamp. It reserves room with one atomic addition,
copies the frame with one call, and lets it go on. Every frame is whole, so nothing about rules, thinning or takeovers changes.
`seine bench live` on the carrier's mix at 0.3 Mpps gave a median of about 170 ns for the capture, with runs from 11 to 325 on a busy machine.

| Question | Chosen | Others, and why not |
|---|---|---|
| The hook | `tcx`, whose link ends with the process | XDP takes the only place on an interface and sees no sent frames. An eBPF socket filter starts at 140 ns. |
| The ring | A mapped array | The kernel's ring buffer needs a lock and more calls for frames of varying size. It was not built. |
| Finding frames | Slots of 16 bytes, apart from the frames, so the reader can prefetch | With a header before each frame, a bare reader spent 250 ns on a frame. |
| Waking the reader | None: it looks every 20 ms | A wake-up is more calls. |
| The language | Rust writes about 110 instructions, with the ring's layout from its own types | It was first C, loaded by `aya`. That put a compiled object in the repository, and the layout in two places. Compiling Rust to eBPF takes a nightly compiler. |

Three things were found on the way. This kernel maps an array's pages only when they are first read, which doubled ingress's cost until
we mapped them ahead. Two captures gave a sent frame two stamps, so the first now leaves its stamp with the frame. And the systemd unit of 0.2.0
kills a process that calls `bpf`, so we look at the capabilities before we try. Prefetching past the caches made no difference.

One difference remains. The hook sees a sent frame before its queue and before it is split. So a frame that this machine's own queue then drops
is still inspected, and `missed` is too low by such frames at the next gap. A mirror's frames are received, and are not affected.

## Cutting and counting bulk frames
Both were measured as upper bounds that ignore exactness, and reverted. See "Try cutting bulk frames to their headers in the kernel" and
"Try leaving long frames out of the ring". Ingress's figures are from three turns of the live benchmark, where all processes took about 900.

| Bulk frames, which are 46% of the carrier's mix | Kernel | Ingress | Keepers and workers |
|---|---|---|---|
| Whole | 190 | 219 to 229 | 491 to 518 |
| Cut to 152 bytes | 140 | 208 to 224 | 496 to 533 |
| Left out, and not even counted | About 75 less, and very noisy | 165 to 171 | 544 to 592 |

**Cutting gains at most 60 ns, or 7%.** Two thirds of that is in downloads from TLS ports, and no test of one segment can cut those exactly:
SSH on port 443 sends long binary segments that its reader needs, and a client can choose 443 as its own port. The kernel would need the
thinner's table of watched directions, and would have to keep a direction whole from each doubtful segment until ingress had judged it. A fragment
or a tunnel can begin such a direction where the program cannot see it. UDP alone can be cut exactly, but that gains about 20 ns, and needs a second
copy of the probes and a delay in every change of rules.

**Counting gains at most 130 ns,** before the table of flows that it needs, and the workers got dearer for the holes in their streams. It would also
lose each frame's stamp and hash, on which idle times and takeovers rest.

A cut ring would last about three times as long through a pause. That is the best reason to try again.

## Open: many cores on one ring
The cores that receive frames share the ring's head. With 1, 3 and 8 senders at 0.33 Mpps each, a frame cost 206, 358 and 496 ns. Owning the head's
cache line from the first look changed nothing: 195, 380 and 499, in "Try reading the ring's head with an atomic addition". A ring for each core,
merged by stamp, is untried. With 12 senders one ring took 3.7 and 3.9 Mpps with no loss. A third run, at 3.1 Mpps, lost a quarter of its frames
for a reason that we did not find; the machine had half again as much work as cores.
