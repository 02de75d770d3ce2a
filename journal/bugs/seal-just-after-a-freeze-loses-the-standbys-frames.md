# A seal just after a freeze loses the standby's frames
**Found by** the script `waits/seal-just-after-a-freeze-loses-the-standbys-frames.py`. Up to 1,160 frames were refused as `late`.

**Cause.** After a seal, time waited only for a tap that had counted as away.

**Fix.** It waits for up to 2 s whenever another ingress of the sealed tap is heard.

**Test.** `a_seal_just_after_the_writer_froze_costs_none_of_the_standbys_frames`
