# A first start in a short pause lost frames
**Found by** a check of the real cluster, as a regression of [an earlier fix](new-spool-holds-nothing-for-five-seconds.md). With `--zones vlan` and `--spool 8MiB`, a pause of 3 s lost 6,880 of 12,900 frames.

**Cause.** Frames that used to wait in the ring were kept whole in the spool, and gave way at its limit.

**Fix.** Whole frames that have no room in the spool stay in memory, up to 192 MiB. The default ring used to hold 102 MiB.

**Not built:** to leave them in the ring. A crash would then lose them even if the guess was right.

**Tests.** `whole_frames_that_a_small_spool_…`, and `taps/first-start-in-*`.
