# A pipe's lone frame was refused as late
**Found by** a check of the pipes. Beside a tap, a pipe's first frame was refused if the next came seconds later. So was any frame after a minute of silence.

**Cause.** Such a frame waits for the next to bear its stamp out. The pipe then counted as idle, and its time followed the taps past that frame.

**Fix.** Beside taps, the present bears out a stamp within 60 s of it. A replay goes by the receipt, as for any frame that the cluster has judged.

**Tests.** `a_frame_from_the_present_does_not_wait_…` and `delay/pipes-lone-frame-*`
