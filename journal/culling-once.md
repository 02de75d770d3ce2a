# Reading a backlog's frames once
**Problem.** On [the slice](a-carriers-day.md), the gate after the spool took about 400 ns for each frame, on the thread that also reads the ring. A tap of 1 Mpps then drained its backlog at 1.15 times the traffic's pace, and its ring overflowed.

The profile had a quarter in the gate's own loop, a quarter in two sorts, and a quarter in the rewrite. The gate decoded each frame into 80 bytes and sorted those, judged every one, and then decoded and sorted all again to write the chunk anew.

| Option | Verdict |
|---|---|
| **Decode once, sort places of 16 bytes by slots of time, and judge only frames that a flood touches** | Chosen. The rewrite uses the same drafts, and the store's sort is shared. |
| Filter each slice by itself, with no order | Dropped on paper. A receipt numbers the spared frames, and ties and hashes follow the capture's order. It would also be a second way to rewrite a chunk. |
| Skip chunks that the recorder's gate has judged | Dropped on paper. The gate would then not know their flows, and refuse those later. |
| Cull on the tap's other threads | Not built. The gate's state passes from chunk to chunk. |

## Figures
A chunk of 260,000 frames and 1,024 shards, of which a fifth is shed. Old and new ran at once on three cores of a Xeon at a load of 75, in the development profile. No flood was followed, so the saving on untouched frames is not in it.

| ns a frame | Before | After | Ratio |
|---|---|---|---|
| Three seeds | 681, 755, 598 | 517, 586, 591 | 0.76, 0.78, 0.99 |

**Cost.** A chunk in which nothing is refused now costs 320 ns for its decoding, where it cost 210, since its drafts are made for nothing.

**What stands in the way.** The profile is flat: fresh pages have a fifth, and reading, drafting and writing a record about a tenth each. The larger gain was to run the gate less often, since it had followed a surge of 3.6% of the work with nothing to refuse.
