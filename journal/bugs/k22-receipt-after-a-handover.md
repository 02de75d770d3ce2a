# K22: after a handover amid refusals, the receipt named the wrong frames
**Found by** the check of the record. 74 to 187 alerts differed from the reference's, and frames that two ingresses had captured counted as `missed`.

**Cause.** A refused frame leaves no hash or time, so a seam cannot cut between refusals. The new writer began to refuse as soon as it had its session, in the chunk that the seam then fell into.

**Fix.** It refuses nothing until it has crossed into its own capture. A full memory is still heeded when a chunk is sent. Keeping a hash and a time for each refused frame would let a
full spool grow without limit.

**What remains.** With a full spool both ingresses refuse, and the chunk at the seam is listed as a gap.

**Test.** `taps/receipt-names-wrong-frames-after-a-handover.py`.
