# A file waited without end for shared disks
**Found by** the check of the fixes to full disks.

**How it showed.** With 160 MiB free of 1,000, a file stood still, and at first `keeping_up` was true. Full disks that were given a little room filled again.

**Cause.** State was limited by the disk's size, and blamed for the rest only from 128 MiB. Checkpoints were taken whether or not they fitted.

**Fix.** Floods are judged by what other programs leave: the free bytes and the keeper's own. Other frames are so only after 5 minutes, since the room may come back. Where a round does not fit, a worker node takes only the oldest checkpoints that do.
The wait is also named as `alerts_late`.

**What stays.** Sources wait if others leave under 32 MiB beyond what trimming needs and the state is smaller still. No refusal would free anything there.

**Tests.** The script, `what_other_programs_take_…`, `floods::full_disks_that_get_less_room_…` ("a disk has filled again") and `shedding::a_file_that_waits_for_full_disks_…`.

**Both scripts are still open.** Beside itself on a busy machine, this one failed in 4 of 30 runs: the scanner was refused as a flood, and yet nothing moved for the last 25 s, with `disks_tight`. `others-files-*` failed in 3 of 30: some 40,000 frames of HTTPS were refused as a flood. Neither is traced further.
