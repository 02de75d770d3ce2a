# Live taps: one mechanism for outages, standbys, restarts and clocks
Control's choice of a writer, and the timers that gave its frames up, were replaced by [streams](streams.md).

## The problem
Checked from outside, 0.1.0 lost or doubled live frames in nine ways: an outage over 20 s, a cut over 4.5 s, a planned
restart, a crash beside a standby in four variants, skewed clocks and a jumping clock. The tap drill, written apart from
this work, passed 2 of its 37 short cases on 0.1.0. The cause was one assumption: a live ingress did nothing until it held a
session, and kept nothing that the journal had not taken. A standby's only memory was its ring, and it found its place by time.

## The design
Every ingress records from its start into a spool. Control picks the writer from what each holds. A writer goes on from a
mark in the journal. Outage, standby, restart and upgrade then differ only in who holds the next frames.

These options were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Others, and why not |
|---|---|---|
| What the spool holds | The journal's own batches, and a 4-byte hash for each frame: about 10 B a frame, or 12 GB for ten minutes at 2 Mpps | Raw frames are right under any rules, but take 1 TB for the same outage. Thinned frames in capture order need no re-sharding, but every frame would be encoded twice when all is well. |
| When it is written | After 0.7 s unsettled | Always writing is simpler, but costs encryption and a write for each frame, and puts the disk in the capture thread's way all day. The price: a crash in the first 0.7 s of an outage turns that much into `missed`. |
| Where a new writer goes on | The old one's last 16 to 1,024 hashes, found in its own capture, as a multiset | By time loses or doubles the clock error. By the interface's count works on one machine only, and real cards update that count lazily. A single hash fails on repeated frames, and on two rings that order neighbours differently. |
| Who writes | Control's leader ranks all that report, by how early each can go on | First come, first served lets a restarted process take the source from the standby that holds the gap, which was the 293,000 frames of the report. |
| A planned restart | The new process starts first | Inheriting the socket keeps only what the ring holds, which at 2 Mpps of whole frames is 0.6 s. |
| Leaving a tap behind | Control decides, and only while another source waits | The journal's own timer cannot tell one tap that is cut off from all of them. |
| The cluster's time | Median of the keepers' clocks, each ignoring a jump for 60 s | The leader's clock alone moves at each election. On one machine all clocks jump together, so a plain median jumps too. |
| Measuring a tap's clock | Each answer bounds the offset from both sides, and a clock within the bounds is left alone. A wrong one is set to the middle of what 32 answers allow | An NTP-style filter alone estimates, so it would also "correct" a right clock whenever the process is starved. With bounds, a right clock keeps its stamps to the nanosecond, and alerts equal those of an independent capture. |

13 s for leaving a tap is what fits: a cut of 12 s, up to 0.8 s to reconnect, and 14 s for the others' alerts.

## What the simulator found
It checks the hashes that were sent against the wire, and runs the reference on them with the times that ingress gave.
The first 1,000 seeds failed 17 times for live taps. None of these had occurred to me:

- An ingress that had exited stayed the best candidate for 2 s, so its successor's frames became late. A closed connection
  now counts at once.
- The frame hash covered 104 bytes, which is exactly VXLAN plus an inner IPv6 header, so a port scan's frames were all alike.
- Where a file had moved packet time ahead of the clocks, I used the furthest promise as the cluster's time. That stands
  still during an outage, so a later capture seemed to overlap an earlier one and frames were lost uncounted. The lead
  is now replicated and shrinks by 4%, and the interface's count is a second check.
- A standby whose spool was full counted refusals that the writer had counted already.
- A writer that waited at a gap sent nothing, so it never heard that an operator had sealed it.
- One stray stamp in a paused tap's backlog was taken for a jump, and moved all later frames by 1.4 s.

The tap drill found one more. To spare a tap that joins late, I had moved its frames of the last 1.5 s up to the time at which
it joined. That put commands after their replies on the other tap, and lost three alerts. Such frames are refused as `late`.

## How exact a corrected clock must be
In the drill a reply follows its command by 160 µs, on the other tap, so an error above that swaps them and loses logins.

| A clock that is 2 s off is set to | Error | Alerts |
|---|---|---|
| The nearer edge of each answer's bounds | 110 to 490 µs, on quiet machines | 1 or 2 of 2,030 missing |
| The middle of 8 answers, timed when the actor handles them | 3 and 6 ms, on a busy machine | 185 and 225 of 1,131 missing |
| The middle of 32 answers, timed when they enter the inbox | 45 µs, on the same busy machine | all 918 |

An answer waits in the inbox for a read of the tap, which is what spoiled the middle. Parsers that ordered the two directions
by their acknowledgements would not need this precision. That is not built.

## What real processes found
- A running ingress could lock its successor's lock file between its creation and its locking, and take the successor for dead. The
  two then took the source from each other for ever, once in 344 cases. The file now gets its name when it is locked.
- A thread that was preempted between reading the uptime and the wall clock saw a jump of 1 to 2 ms.
- A successor that waited for an upgrade stepped back after 4 s, since a process of the cluster's build was capturing.

## What stays inexact
No counter spans two machines. If a takeover between machines falls amid kernel drops or a full spool, those counts can
be off by one batch. No accepted frame is doubled.

The search for the old writer's last hashes, and the dating of a dead spool, were guesses. [Takeovers](takeover.md) replaces both.

## A spool that cannot be read or written, and where it lies
- **A segment under a missing key** stopped every later ingress, so that one file cost all later frames too. It is now passed over,
  and the interface's counter shows its frames as missed. To delete it was rejected, since it may be whole, or another cluster's.
- **A stop on a full disk** said that frames waited in the spool which were only in memory. Only those on the disk are now claimed,
  and the rest are an error. None of the spool's errors had been printed, because `seine ingest` started no log.
- **The default folder was inside the access folder,** so one backup held the key and the payload. It is now the user's state folder,
  or `data` in a local cluster. To rename the old folder fails across disks, and would pull it from under a running ingress of
  0.2.0 in the middle of an upgrade. So both are read as one, with locks in each, until the old one is empty.

## Passes over a frame
A profile at 0.5 Mpps of a carrier's mix (59ba16b9) gave 334 ns a packet: about 10% to batch and hash frames, 5% to merge the ring's lanes, under 1% to date them, and 9% on the spool's thread,
which now writes every chunk. Three changes ran side by side at 0.4 Mpps, three times for 12 s, on four cores of a busy machine. None gained more than the noise, so none was taken.

| Change | Guess | Ingress, ns a packet |
|---|---|---|
| None | | 324, 313, 346 |
| Size a spooled record before it is packed (aa3f49a3) | It saves a copy. | 322, 304, 342 |
| Hash frames after they are encoded (8c4d11cb) | The encoder hides the first load. | 337, 300, 344 |
| That, with runs of 2,048 frames instead of 512 | Fewer runs start cold. | 333, 320, 337 |

A full ring of 3.5M frames drained at 2.6, 2.0 and 1.7 Mpps, under `perf`, with two lanes and the cluster on those cores. The three threads took 337 to 464 ns a packet, so 20 Mpps needs at least seven cores for ingress.
**That goal is missed.** To overlap the tap's thread with its lanes, and to hash only near marks, were not tried.

## Frames that recur across a gap
In seed 6587408706 a capture began 1 s after the mark, and its first two frames equalled the mark's last two. It took its mirror for 1.68 s late, so 6 frames were lost with no blind span. **This is open.**
Commit cf8dbd20 lists a gap where fewer than 16 frames tie captures that do not overlap, and is left to land. It passed that seed, the scenes, the simulator's `taps`, seeds 0 to 519 and 500 fresh ones.
