# J1: takeovers amid equal frames, and between two mirrors
**Found by** the check of recorded faults. A standby's mirror had left out 100 equal frames after the last unique one. It counted on from that frame, passed over
100 new ones, and listed no gap.

**Cause.** The count was checked only against the mark's last hashes, which fit anywhere among equal frames.

**Fix.** The stamps are a second witness. If no frame of the tail is unique, and the count ends over 10 ms after the mark's time on this mirror, that stretch is a gap.
The writer still goes on from the count, so a mirror that only held frames up loses and doubles none. A count that ends early does no harm: it sends as many equal frames as the old mirror had left out.

**Cost.** Such a mirror gets a gap that lost nothing.

**Tests.** `equal_frames_that_a_copy_has_left_out_are_a_gap_and_none_is_doubled`, and `taps/takeover-amid-equal-frames-loses.py omitted`.

## What has no fix
Each of these gives the new writer the same frames and counters in two histories that need different answers.

| Case | The two histories |
|---|---|
| All frames since the standby's start are equal (`taps/takeover-amid-*`). | Its mirror is late by one frame more or less. Any place but the latest possible doubles frames in one of them. So it takes that, and lists a gap. |
| Nothing captured, and the next ingress is on another mirror (`taps/loss-between-*`). | The new interface's frames came before the crash or after it. A counter keeps no history, and nobody read this one at the mark. The gap is listed with no count. |
| A mirror leaves out under 10 ms of equal frames. | It left them out, or it held them up. |
