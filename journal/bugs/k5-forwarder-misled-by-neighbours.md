# K5: the forwarder was misled by the files beside its own
- **Found by** the check of files, the forwarder and the API.
- **How it showed.** An empty rotated file made it repeat a whole period, or, after a gap from retention, cut `eve.json` to nothing. An export
  named `eve.json.*` made it skip alerts. An unreadable neighbour stopped it.
- **Cause.** At each start and rotation it worked out its place from whatever `eve.json.*` held, and put that above its saved state. The state could
  not say whether a write had been under way, so it was never trusted.
- **Fix.** The record names the file (inode and time of birth) and each write before it is made. After a rename with no write under way, the
  record alone decides. Otherwise the recorded file decides, or a copy that starts at the recorded offset and ends within the recorded write. No
  other file counts, and no error in one stops it. With no record, neighbours are not consulted.
- **Whole lines** are taken out in two cases, both within the one write that was not confirmed: after a hole that the disk left, and when the write
  landed just after `copytruncate`, ahead of dropped lines. Those stay until the log has shown that it can give them again.
- **Earlier states** name neither file nor write. Once, the numbered file that holds the state's last lines decides. Forwarders of 0.1.0, 0.3.0 and
  0.4.0 were killed while writing, under five kinds of rotation and none: 36 of 36 went on exactly.
- **Not used.** A hard link to the file would follow it anywhere, but logrotate by default skips a file with two links.
- **Cost.** The state is saved twice for each page, not once. It has new fields.
- **Why tests missed it.** Their folders held only true rotated files, and their logs no gap.
- **Tests** in `crates/forward/tests/forward.rs`: `an_empty_rotated_file_…`, `a_gap_that_retention_left_…`, `an_export_is_not_taken_…`,
  `a_neighbour_that_cannot_be_read_…`, `early_lines_stay_…` and `a_state_of_an_earlier_release_…`. Each fails without the fix.

**The check of this fix** found that a forwarder which had lost its state after a rotation wrote the whole log again, where 0.4.0 went on after
the rotated file. With no record it cannot tell its own files from an export, so it now stops and names the `--from` that goes on after them
(`without_its_state_it_does_not_repeat_the_rotated_files`).

A file that holds only a torn line counts as empty for that (`delivery/forward-repeats-all-after-a-torn-line.py`). Files that logrotate's `extension` has named are still not seen.
