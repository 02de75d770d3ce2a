# Bad sectors on two disks stopped a group for good
**Found by** the check of the fix for [K11](k11-bad-sectors-and-flipped-bits.md): `keepers/two-bad-sectors-stop-a-group-for-good.py`, and then `keepers/bad-first-sectors-stop-a-group.py`.

**How it showed.** Each of two replicas waited for the other's answer, though the third was whole.

**Cause.** A damaged log could not show where it had ended, so nothing proved that the third was not behind. The simulators spoil only a minority of disks.

**Fix.** Each sync notes the log's end in the copy of its last block, which it writes anyway. A replica drops its damaged part once one voter's log
reaches that far. Going by the recorded commit index instead would lose the last confirmed entry if only the damaged logs had it.

The first fix ended each write in a record of the log's end. That could not be read if the bad sector was the file's first or last, and it is gone.

At first the note also made a copy where none was needed, so a replica on a full disk did not open (`*/full-disk-*`).

**Cost.** A few bytes in that copy. The group still waits if a copy is unreadable as well on both disks, or if the
whole log is the shortest: confirmed entries may then be on the damaged disks alone.

**Tests.** `bad_sectors_on_two_of_three_disks_are_repaired`, for each sector, and `the_files_stay_while_the_whole_log_lacks_one_entry` against a laxer rule.
On real files: `the_end_of_the_log_is_known_without_its_files_unless_a_copy_is_damaged`.
