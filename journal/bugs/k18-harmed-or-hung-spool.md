# K18: a harmed spool stopped its tap, and so did a disk that hung
**Found by** the check of live taps.

**It showed** in three ways. After a spool file was deleted or zeroed in an outage, the tap sent nothing more. A file with a damaged header
was deleted unlogged. A frozen spool disk stalled a tap in a healthy cluster.

**Cause.** The writer gave up one unreadable chunk for each that was recorded, so it never gained. An append made a deleted file anew and went
on at the old offset. Listing took damage for a torn end. And the tap's own thread wrote to the disk.

**Fix.** A look gives up all that it cannot read, and the next follows at once. An append fails if the file has changed, so a new one is
begun. Listing finds the next sound outline beyond damage, and a harmed file is logged and kept. All but reads go through a thread of the
spool's own. The tap waits 1 s for it, and then takes the disk for a failing one until it answers: `spool_failing`, with frames in memory.

**Cost.** One thread for each tap, and one more copy of what is spooled. A harmed file stays until the operator deletes it. A read of
spooled frames still waits for the disk, as do a tap's start and end.

**Tests.** `a_disk_that_hangs_fails_until_it_is_back_and_then_catches_up` and `a_file_that_was_deleted_takes_no_bytes_at_the_wrong_place`
in `crates/ingress/src/host`, and `a_harmed_spool_costs_only_its_harmed_frames` in `crates/seine/tests/cluster/reload.rs`.

**The check of this fix** found that one flipped bit in a chunk's length still skips the sound chunks behind it, since the search goes on from that length (`taps/flipped-length-*`). That is open.

**The advice for `spool_failing`** could not be followed under the shipped unit, since a second `--spool-dir` was an error. The last one now counts (`the_last_spool_dir_counts`).

## A start on a hung disk
**It showed** as a scan that was neither captured nor counted, while the spool's file system was frozen.

**Cause.** The spool's lock comes before the capture, since it tells a stopping ingress that another is coming.

**Fix.** After 1 s without it, the capture starts anyway, and frames wait in the ring (`head_start.rs`). That alone made a reload worse: the successor took over at once, and lost up to 700 frames
that had found its ring full. So a ring that overflowed before its first read now counts as a full spool does, and the running writer stays until it is past that.

**Cost.** One short-lived thread for each tap's start.

**What remains.**
- Control hears of the tap only once the disk is back. If its source is new or ended and another tap moves time on, the frames are refused as `late` (`beside`). To register without the
  folder would pass over frames that a dead ingress left in it, which nobody else may know of.
- A read of spooled frames waits for the disk, with new frames in the ring. A read that fails costs its frames, so a limit on the wait would lose them on a disk that is only slow.
- An ingress exits only once the disk is back. Its source has ended by then, and Linux does not reap a process while a thread waits for a frozen file system.

**Tests.** `delay/hung-spool-*`, and its `reload`, which fails with only the first half of the fix.
