# A frame that was stamped too early shortened a gap
**Found by** seed 282 of the simulator, on 382235c1.

**It showed** after a tap's machine lost power. The listed gap ended 0.95 s before the new capture began, so frames were lost in no count and no gap.

**Cause.** The new capture's first frame had a stamp from before the capture began. That stretched its span back, and the gap ended 2 s after the old capture's last frame.

**Fix.** Where such a frame is given up, the gap reaches to the capture's start. One that is kept still ends the gap at its stamp, as in [seed 868110917](failing-seeds-of-0.6.0.md).

**Test.** `a_first_frame_that_is_stamped_too_early_…`.
