# Frames that were hidden during a crash were in no count
**Found by** a tester's reading of the adoption.

**Cause.** The next process took a new baseline of what the interface had counted and not shown.

**Fix.** The ring's notes have that number as of the last look. An excess that lasts through three looks counts as `kernel_drops`, dated over the absence. **Cost.** Fewer than 16 frames, and those of a card, which counts late, are still in no count.

**Tests.** `taps/frames-hidden-in-an-absence-*`.
