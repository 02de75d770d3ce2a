Skimming was removed: see [why](#why-it-was-removed).

# Skimming a file out of order

## The problem
One file was read by one thread, at 9.5 Mpps: no faster than Suricata behind a filter that passes only SYNs and FTP, where
the floor is three times that. Ingress was also the largest share of the cluster's CPU, at 59 ns a packet.

Times are ns a frame on a shared 32-core AMD EPYC virtual machine, on a cached file of the default mix at 2 Mpps. Other work
moved one binary's time by up to 40%, so only figures in one row or table compare. Instructions were counted by callgrind.

## How cheap can the walk be?
A throwaway C program touched two cache lines of each record.

| Method | ns |
|---|---|
| in order, prefetching every line (what we had) | 22 |
| 8, 16, 32 and 64 chains of records at once, each prefetching its next header | 16, 9.2, 5.7, 4.1 |
| offsets known in advance | 5.3 |
| `read` into a buffer of 256 KiB: large folios, small pages, tmpfs | 26, 55, 43 |
| mapping and unmapping small pages | 42 + 78, or 42 + 27 with `MADV_SEQUENTIAL` |

[Scouts](reading-captures.md) had lost before because they only warmed the cache for a reader that went in order. Here the
chains, or strands, do the work themselves, and that also lets threads share it.

## What can be done out of order
| Option | Verdict |
|---|---|
| Threads only copy headers together, and one thread does the rest | Not built: that thread would still take about 30 ns. |
| Each thread encodes whole batches from a copy of the source's state, and the result is checked | Not built: one SSH banner on an odd port, or one fragment of a tunnel, would void a batch. Real links have those all the time. |
| **Threads decode, thin and hash each frame to a draft; one thread stamps and appends** | Built. Frames that touch the source's state, one in 13,000 here, are read in their turn. |

A strand starts at a guess: bytes that look like a record header. It is used only if the strand before it ends exactly
there, and a gap is read again from the known place. So payloads that imitate headers cost time, and no frame.

## It was slower at first
| Step | Out of order | In order | All |
|---|---|---|---|
| The old loop | | | about 50 |
| First version, under a profiler | 43 | 24 | |
| Drafts as three whole words; tuples in a table of their own; maps of whole huge pages | 35 | 14 | 50 |
| TCP and UDP without a branch, in the general `Packet` | 36 | 16 | 53 |
| A small type for plain packets, and payloads in a second pass | 27 | 15 | 43 |
| Fewer checks in the walk, and ties without a branch | 25 | 12 | 38 |
| The old loop with the new decoder | | | 42 |
| The walk alone, with no decoding | 11 | | |

We had guessed that memory was the cost. A file with payloads cut was as slow, and the first version ran 650 instructions a
frame. Two traps came on top. Nested `Option`s were copied with wide loads of what had just been stored in parts. And a
mapping that ends inside a huge page is faulted in by small pages, which made good files look bad, so they were copied.

On threads, the thread that goes in order first took 25 ns, since each note came from another core. Prefetching a strand's
notes, keeping its spill beside them, and `prefetchw` before a thread writes over old notes brought that to 16.

Four files in one process, user plus system seconds for 10M frames, three runs each:

| | Paced | Full speed |
|---|---|---|
| Before | 0.86-0.93 | 0.75-0.84 |
| Skimmed, one mapping for each piece | 0.77-0.88 | 0.63-0.68 |
| Pieces share a window, since each unmapping interrupts all threads | 0.66-0.75 | 0.55-0.59 |
| **And the tuple table and the slices' ends are prefetched** | 0.69-0.70 | 0.53 |

The last prefetch had shown nothing in a loop with warm caches.

Threads cost about 12 ns more CPU a frame, so only a lone file at full speed gets them. More than three gained nothing on a
mapped file.

## Tried without gain
- Building for x86-64-v3: 38-40 against 38.
- Ties of microsecond stamps without a branch: 39 against 38.
- 16 or 64 strands at once, and smaller pieces: within the noise of 32.
- In the reference, testing ports before the protocol, and reading 64 frames ahead: 0.49-0.52 s against 0.48-0.55.

## What is left
The thread that goes in order limits one file to about 60 Mpps, and to about 40 with the journal's traffic and start-up. Two
designs could go further, and neither was built:
- **Threads encode stretches of slices between the odd frames.** The format allows it. Each stretch would spell its tuples and
  its first stamp again, which we estimate at 14% more journal.
- **A format of runs:** one record for a flow's repeats in a batch, with their times as a list. We estimate 10 ns less at
  ingress and 3 on workers. It needs a second version of the format, and gains nothing on traffic without long flows.

pcapng, compressed files, pipes and interfaces are still read in order.

## Why it was removed
Skimming was 770 lines, with hooks in four crates, for plain pcap files alone. Commit c09284c still has it.
We ran one release build with and without it: `seine ingest` into a local cluster, from cached files, five runs each in turn,
with about 20 of the 32 cores busy with other work. The default mix had 2.1M frames. The real flows were 1.0M frames, mixed from
nDPI's test captures. Both are short, so start-up is a part of each figure. The table gives medians and ranges.

| | ns a frame, skimmed | in order | Mpps of wall time, skimmed | in order |
|---|---|---|---|---|
| Default mix, one file | 140 (120-146) | 110 (78-120) | 15.8 (14.5-18.9) | 8.7 (8.1-12.5) |
| Default mix, four files | 91 (89-95) | 112 (107-116) | 31.7 (30.4-34.6) | 28.9 (24.4-29.7) |
| Real flows, one file | 168 (132-177) | 132 (89-136) | 12.6 (8.3-16.5) | 7.4 (7.1-10.6) |
| Real flows, four files | 116 (107-117) | 129 (115-134) | 22.2 (20.4-22.9) | 22.4 (20.1-23.3) |

So it did gain: 10 to 19% of ingress's CPU with several files, and 1.7 times the wall rate of a lone one, for a quarter more CPU.
It went all the same, because two changes that answers depend on take its premises away.
- It gained by not touching most bytes. [A file's identity](file-identity.md) now needs all of them.
- It drafted frames out of order. Thinning by content needs each direction's state, in order, for most TCP packets.

We did not build it for live rings. It hides the wait for each record's length, and a ring's blocks already give known starting
places, so plain prefetching would be the thing to try there. A lone file is the clear loss: it is read by one thread again.
