Its table was replaced by [thinning with no memory](thinning-with-no-memory.md).

# The payload half of ingress: a table that never stalls, and fewer bytes read and shipped
Its strangers, watches and time of doubt were [replaced](bugs/j11-sources-ship-what-they-doubt.md).

This builds on `thinning-by-direction.md`, whose rules for what is shipped still hold.

## The problem
- The thinner kept its directions in a general hash map. Its growth and its sweeps stopped ingress for 100 to 260 ms,
  and its cap of 917,504 directions is less than one busy tap carries. Beyond the cap every direction is in doubt.
- A start with a wrong checksum put its direction in doubt. On a mirror that breaks all checksums, that was every direction.
- On real flows, bodies took 9 of the journal's 13 bytes a packet. Most were pieces of HTTP's responses that could have been a
  chunk's size or a header, if the reader had been in a place where it looks for one.

## What was built
| Change | Why it is exact |
|---|---|
| An extendible hash table of 16-byte slots, in segments of 64 KiB. A full segment drops what has expired, and splits if that is not enough. Nothing else sweeps. | A key is 55 bits of a secret hash. The few directions that do not fit a slot point to a record. |
| All tables of a process share a sixteenth of the machine's memory. A full segment then gives up the half that would have gone first. | A flood of SYNs pushes out itself. Losing a direction that is read starts a time of doubt, as before. |
| On TLS's ports a direction is forgotten as soon as it would be shipped as a stranger is. A table of counts that fits in the cache says which keys may still be watched. | Most ciphertext then needs no look-up at all. |
| A SYN with a wrong checksum says that the mirror is at fault, and its direction's start is not doubted for the same flaw. | A client that breaks its own SYN shows this source a false start, which was a limit already. |
| HTTP's responses are *quiet* outside heads and chunks. A quiet segment is only searched for `HTTP/`. | The source takes every status line for a real one, and stays sure only while it sees every byte. |
| Checksums are summed in blocks of 64 bytes with a masked end, and the probes test words and text in blocks. | Tests hold them equal to the plain loops. |

## Figures
`examples/encoding` in `crates/batch`, bursts only, one core of a busy machine, alternately. The times are the three runs in order.

| | Before (bb724f5): ns a frame | After (d979577) | Bytes before | After |
|---|---|---|---|---|
| Carrier mix | 144, 168, 238 | 124, 169, 195 | 15.86 | 15.79 |
| Default mix | 112, 121, 170 | 103, 170, 107 | 6.38 | 6.31 |
| Real flows | 172, 184, 245 | 149, 196, 137 | 13.02 | 8.18 |

The load moved between 30 and 60 during these runs, so they show only that the gain is about a seventh. The bytes are exact.

| With every checksum wrong | Journal bytes a frame | Worker state |
|---|---|---|
| HTTP uploads of 28 KB | 25, as with right ones | 18 MiB against 5, since each flow holds its first doubtful segments until they are acknowledged |
| Peers on a high port | 10, as with right ones | The same 3 MiB |

With 450,000 and 1,500,000 open connections, ingress peaked at 79 and 114 MB, and shipped 12 bytes a frame in both.

## The longest stall
`examples/stalls` in `crates/protocols` times each burst of 64 SYNs while 4 million directions come and expire.

- One burst in 10,000 took 0.2 ms, which is a segment's split. But in half of the runs the slowest took 6 to 9 ms.
- The first guess was the scheduler. A loop that only read the clock on the same core never paused for over 0.21 ms, so that was wrong.
- The slow bursts came in runs while the table grew, took 5.5 to 5.9 ms each, and spent no time in the run queue. They were first
  touches of huge pages that the virtual machine's host had not backed yet. Runs that got recycled pages had none.
- A short-lived thread now asks for the pages 6 MiB ahead. The slowest bursts of four runs took 0.47, 0.73 and 0.97 ms, and once 38 ms,
  all of which was time in the run queue behind another program. A first comparison on two busy cores had shown no gain at all,
  since waiting for a core hid it.

## A fault that the tests found
A segment came to the thinner if its key *might* be watched. During a time of doubt it was then remembered, so a false hit in the
counts changed what was shipped, and bursts disagreed with single frames. Such a segment now leaves at once.

## A fault that is left
The random comparison with the reference runs 3,000 cases in the tests. Of 60,000, five differ, and the same five did before this work
(seeds 10798, 17127, 22903, 53765 and 55993). The four that were looked at have junk segments, and a direction that is sprayed over two taps or whose source
forgets it. They differ in an `overlap_conflict`, or in whether and when a hello is read.

## Where the rest goes
| | Carrier mix | Real flows |
|---|---|---|
| Share of the loop that touches payloads or the table | a sixth | almost half |
| The largest part | The table's cache miss: about 9 ns a frame, against a limit of 2.6 | Reading HTTP's bodies from memory, for their checksums and `HTTP/`: about 25 ns, against 7 |
| Bytes in bodies; of those, payload | 3.5; 2.5 | 4.2; 2.3 |

- The payload that is left is what the readers read: mail and Telnet sessions, DNS names and the heads of requests.
- A body's header takes 13 to 15 bytes. Packing it would save under 3% of the journal, and was not worth a new format.
- Not built: following `Content-Length` at ingress would spare reading bodies at all. But a reply to HEAD has a length and no body, a
  source may not see the request, and a worker needs the checksum of any segment that waits behind a hole.

A live tap is dearer than that loop, since each frame was last written by another core. On real flows at 0.5 Mpps, on the busy machine,
the ingress process took 354 ns a packet. The parts that touch payloads were:

| ns a packet | |
|---|---|
| 23 | The table, much of it the first load of a slot |
| 22 | The three scans of HTTP |
| 20 | Prefetch instructions, nearly all waiting for room. Those for HTTP's segments are the most. |
| 19 | Checksums |
| 10 | The search for line ends |
| 8 | The probes |

No one part is a tenth, so the floor of 1.5 times on real flows was not reached from this side. Following `Content-Length` would remove most of the
scans, prefetches and checksums together, and is the next thing to build.
