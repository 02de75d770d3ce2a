# At the size limit, a merge hid records from a running search
**Found by** the check of the flow history of 0.7.0. A search that paused for 10 s lacked 6,500 stored records.

**Cause.** With no room, a merge's parts are deleted at once, and a search did not turn to the merged file.

**Fix.** It turns to it now, and leaves out what it has found already. For that it keeps a hash of each record that it found in small files, as far back as a merge can reach, which is 8 MB. To keep the parts would break `--size`, or delete records early. A column with each row's part would cost about a byte for each record, and do nothing for old files.

**Cost.** One hash for each record that is found in a small file.

**Test.** `history/merge-at-the-size-limit-hides-records-from-a-search.py`, `so_does_one_at_the_size_limit_where_the_parts_go_at_once`.
