# A file waited without end for shared disks
**Found by** the check of the fixes to full disks.

**How it showed.** With 160 MiB free of 1,000, a file stood still, and at first `keeping_up` was true. Full disks that were given a little room filled again.

**Cause.** State was limited by the disk's size, and blamed for the rest only from 128 MiB. Checkpoints were taken whether or not they fitted.

**Fix.** Floods are judged by what other programs leave: the free bytes and the keeper's own. Other frames are so only after 5 minutes, since the room may come back. Where a round does not fit, a worker node takes only the oldest checkpoints that do.
The wait is also named as `alerts_late`.

**What stays.** Sources wait if others leave under 32 MiB beyond what trimming needs and the state is smaller still. No refusal would free anything there.

**Tests.** The script, `what_other_programs_take_…`, `floods::full_disks_that_get_less_room_…` ("a disk has filled again") and `shedding::a_file_that_waits_for_full_disks_…`.

## The stall that was left
The script still failed in 4 of 30 runs, `others-files-*` in 3 of 30 and `half-empty-*` in 1 of 11.

**Cause.** One threshold, the room that was left, decided both when a flood is refused and what counts as one. In a traced run the scanner was refused at 80% of the room, and the plain traffic's growth
nearly took the rest. The estimate also left out the checkpoints of state that was younger than the last round. An earlier threshold would have refused more plain traffic.

**Fix.** Those two questions are now apart. That state counts, and growth is foreseen for 30 s, so floods go sooner. But a file's flood must start a flow with an eighth of its frames,
or a third while other programs may give room back. Smaller ones go only once a whole round of checkpoints has left under a tenth of the room. The scanner's trims now leave 35 to 46 MiB, where they left 19.

**What failed.** Asking that only of the last two trims still refused plain frames in 1 of 12 runs of `half-empty-*`. A round trims in several steps, and frees its room at the last.

**Cost.** That file loses 2.5 million of its scanner's frames instead of 2.2.
