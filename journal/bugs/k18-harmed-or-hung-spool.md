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
in `crates/node/src/ingest`, and `a_harmed_spool_costs_only_its_harmed_frames` in `crates/seine/tests/cluster/reload.rs`.

**The check of this fix** found that one flipped bit in a chunk's length still skips the sound chunks behind it, since the search goes on from that length (`live/flipped-length-*`). That is open.

**A start on a hung disk** captures nothing until the disk is back (`live/hung-spool-*`, open). The lock must exist before the capture, since it tells a stopping ingress that another is coming.
Reads could go through a thread too, but a limit on their wait would starve a disk that is only slow. Neither was tried.

**The advice for `spool_failing`** could not be followed under the shipped unit, since a second `--spool-dir` was an error. The last one now counts (`the_last_spool_dir_counts`).
