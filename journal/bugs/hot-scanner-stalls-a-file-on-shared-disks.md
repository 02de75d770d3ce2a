# A file waited for shared disks, and the status said "Keeping up"
**Found by** the check of the fixes to full disks.

**How it showed.** With 160 MiB free of 1,000, a file stood still, and `keeping_up` was true.

**Cause.** The wait was named only as `disks_tight`, which is a risk.

**Fix.** With nothing to spare and a source open, the status also says `alerts_late`. The wait itself stays: another program may free the room.

**Test.** `shedding::a_file_that_waits_for_full_disks_is_not_keeping_up`.
