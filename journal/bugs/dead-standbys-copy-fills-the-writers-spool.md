# A dead standby's copy filled the writer's spool
**Found by** a check of the real cluster. With the spool 55% full, a standby's death made the writer refuse 38,000 frames.

**Cause.** The survivor adopts the other's chunks, and counted them beside its own of the same frames.

**Fix.** An adopted chunk whose time a later capture covers takes none of the spool's room.

**Cost.** By reckoning, the folder can hold one more spool's worth until the outage ends.

**Test.** `the_copy_that_a_dead_fellow_leaves_fills_no_spool`, in which 532 frames were refused without the fix.
