# A torn append stopped a group on slow disks (J2, L11)
**Found by** the review of the known issues.

**Cause.** Where syncs take over 25 ms, the copy of the log's last block is made beside the log's sync. A finished copy beside a torn append then looked like a confirmed append with a bad sector, so the replicas waited.
L11 is apart: a vote that ended on a block's end left no bytes to copy, so the older copy stayed the newest, and a tear of the next block cut the vote off.

**Fix.** On such a disk the copy holds the whole append, so either mends the other. If both are torn, an unsynced note that follows each sync says whether the append was confirmed.
That note alone [was wrong](../what-a-keeper-can-know.md#the-end-of-a-sync), since a power loss takes it. Now a confirmed append is dropped only if both of its copies go bad and the power fails before the kernel has written the note.
That is a damaged disk, which the rejoin rule covers for a minority. A copy with no bytes is now saved too.

**Cost** (reckoned). Slow disks write appends of up to 256 KiB twice, and keep two such copies for each replica. Larger appends take two syncs in a row, so a saturated disk does not get twice the work.

**Tests.** `a_slow_disk_mends_any_tear_…` and `a_vote_that_fills_its_block_…`. Without the fixes the first waits at "new, block 0 of 12000 bytes", and the second keeps 20 bytes of 4,096. No real disk was torn.
