# Bad sectors on two disks stopped a group for good
**Found by** the check of the fix for [K11](k11-bad-sectors-and-flipped-bits.md): `core/two-bad-sectors-stop-a-group-for-good.py`.

**How it showed.** Each of two replicas waited for the other's answer, though the third was whole.

**Cause.** A damaged log could not show where it had ended, so nothing proved that the third was not behind. The simulators spoil only a minority of disks.

**Fix.** Each write now ends in a record of the log's end. A replica that finds the last such record beyond all bad sectors drops its damaged part once one voter's log
reaches that far. Going by the recorded commit index instead would lose the last confirmed entry if only the damaged logs had it.

**Cost.** A new kind of record, about 4 bytes longer than the one that it replaces. The group still waits if the last write itself is unreadable on both disks, or if the
whole log is the shortest: confirmed entries may then be on the damaged disks alone.

**Tests.** `bad_sectors_on_two_of_three_disks_are_repaired`, and `the_files_stay_while_the_whole_log_lacks_one_entry` against a laxer rule.
