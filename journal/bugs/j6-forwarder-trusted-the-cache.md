# J6: the forwarder trusted lines whose sync had failed
- **Found by** the review in [spec-review.md](../spec-review.md), by reading. It was not shown on a failing disk.
- **Cause.** After a failed sync, Linux keeps the unwritten pages and calls them clean. A restarted forwarder read them from the cache and went on after them.
- **Fix.** It syncs the file and drops its cache before it reads where the file ends, as a replica does, and does so for a rotated file too. What did not reach the disk then shows as a
  short file or a hole, and is written again. A hole in a file's very first line no longer passes for somebody else's file.
- **Cost.** Up to 32 MiB are read from the disk at a start or a rotation.
- **Test.** `lines_that_were_not_confirmed_are_read_from_the_disk` counts the bytes that come from the disk, and fails without the fix.
  `a_hole_that_a_power_cut_leaves_in_the_last_write_is_filled` covers what is then found.
