# A missing file could pass for "nobody"
**Found by** the check of the flow history of 0.7.0, with two archivers and sparse traffic.

**Cause.** Its span was guessed from its neighbours' names. The next number can be another archiver's, whose shards are far behind.

**Fix.** The span is proved from the neighbours' notes: from the least progress before it of any shard that has moved since, to the furthest progress that the first later writer knew. A list of all spans in each entry of the log would have been exact, but two weeks can have 120,000 files.

**Cost.** Two footers are read, only when a file is missing.

**Test.** `history/missing-file-passes-for-nobody.py`, `a_missing_file_is_named_for_its_own_span_…`.
