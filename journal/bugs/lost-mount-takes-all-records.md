# An archiver that lost its mount took all records
**Found by** the check of clients' records of 0.7.0. Searches found 0 of 200 stored records, and the status blamed the sound archiver.

**Cause.** Upkeep made an id wherever it found none, control preferred the archiver that had run longest, and nobody remembered the archive.

**Fix.** Control [remembers the archive](../the-archives-timelines.md#which-archive-is-the-clusters), and each commit checks the id before and after it writes. Only a start founds an archive, and a search of a place with none fails over to another archiver. Each file's note has the id, so a lost `log/` does not make it another archive.

**Cost.** To begin anew in the same place, the history must be turned off and on. One more read for each step of a commit.

**Test.** `history/archiver-that-loses-its-mount-takes-all-records.py`, `the_folder_under_a_lost_mount_…`.
