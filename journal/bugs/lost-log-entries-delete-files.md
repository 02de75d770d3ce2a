# After the log's newest entries were lost, a merge deleted good files
**Found by** the check of the flow history of 0.7.0. About 150 of 600 records went, some at a coverage of 100%.

**Cause.** Only a damaged entry was rebuilt. After a missing one, new files took numbers that were in use, and upkeep deletes any file whose number lies within a merged file's. A running archiver also trusted its cached entry by the number alone.

**Fix.** Each read of the log looks for files with later numbers, and rebuilds from their notes if the log has not gone on meanwhile. Entries are compared whole. A file counts as a part of another only if its span and its date lie within that one's too, which protects archives in which 0.7.0 has used numbers twice.

**Cost.** A read and a short listing for each look at the log. A search, and an archiver at its start, list the last day.

**Test.** `history/lost-log-entry-deletes-later-records.py`, `lost_entries_cost_no_record_even_after_later_merges`.
