# J18: a default spool did not follow its disk
**Found by** a check of the real cluster, where a spool stayed at 64 MiB with 534 MiB free, and by the simulator, where whole frames got only a quarter of one.

**Cause.** The size was worked out once. Several processes overbook a disk, and none knew when to give way.

**Fix.** Each write reads the disk's free room. A default size grows with it. Whole frames may take all of the spool while half of its size stays free, and else give way down to a quarter.
Whole frames that no spool or ring has room for are still thinned by a guess.

**Cost.** One `statvfs` for each chunk, on the spool's thread. It was not measured.

**Test.** `a_default_spool_grows_once_room_is_made`, and `a_wrong_guess_loses_no_frame_that_a_default_spool_has_room_for`, which failed with "its frames are refused".
