# A quiet link's last frame was lost for good
**Found by** the check of the fix for [K4](k4-wild-stamps.md), which caused it.

**How it showed.** A growing capture with a frame every 90 s was ingested after each frame. Each was refused as `future`, and no alert came.

**Cause.** A last frame that jumps has no next one to bear it out. It was refused and became part of the known file, so later runs passed over it.

**Fix.** It is refused and counted, but left out of the file's mark, so the next run judges it again. The ledger then takes the first verdict out of the receipt.
To leave it unread in silence was rejected: a rotated file is never given again, so its frame would be in no count.

**Cost.** The status counts each refusal, also of a frame that is accepted later.

**Not covered.** Files of one frame that are given one by one are still all refused after a gap of over 60 s, until they are given together, as a directory.

**Test.** `overlap::a_quiet_files_last_frame_counts_once_the_next_bears_it_out`.
