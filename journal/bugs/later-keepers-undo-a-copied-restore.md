# Later keepers undid a restore from copied folders (X18, J17)
**Found by** the simulator, and the check of readers.

**How it showed.** The first restored keeper, alone for 10 s with later keepers that had a majority, caught up with them. After any such restore, an API reader with no mark read on at an offset of the lost log.

**Cause.** No file or frame tells a restore from one old disk, or from a restart. Only the operator knows.

**Fix.** `seine keepers mark-restored` is now a step of the restore. A marked keeper takes no map from a keeper that its copy does not know, until the restored cluster has run.
The mark names the folder's last start, since a check found that it otherwise outlived a return to an earlier release.
The alert log notes where the copy ended, and the API treats that like [a backup's end](api-reader-without-a-mark-misses-a-restore.md).

A console remembers the mark that it gave with each offset, and uses it for a reader that passes none. So one that runs through a restore stops such readers, whether or not the copy was marked (`a_console_stops_its_bare_readers_…`).

To notice a copy by its files' inodes was rejected, unbuilt. One old disk and a moved cluster are copies too, and the manual promises that both need no command.

**Tests.** `later_keepers_with_a_majority_of_every_group_undo_no_marked_restore`. The same run with no mark fails with `the restore is undone`. `a_bare_offset_does_not_pass_beyond_a_copy_…` has the reader.
