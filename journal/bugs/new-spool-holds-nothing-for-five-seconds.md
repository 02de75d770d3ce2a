# A new spool held nothing for 5 s
**Found by** a check of the real cluster. An ingress crashed 3.6 s after its start in an outage, and all 300 frames were lost.

**Cause.** With no saved settings, frames waited in the ring for 5 s.

**Fix.** They wait for 0.3 s, as with saved settings. A first capture that dies sooner than that still lists no gap.

**Cost.** By reckoning, a first start that takes longer keeps whole frames for that time, and encodes them again.

**Test.** `a_new_folder_has_the_first_frames_at_once`, which failed with "a crash would lose all".

It caused [another bug](first-start-in-a-short-pause-loses-frames.md).
