# "The newest" and "the first" records were neither
**Found by** the check of the flow history of 0.7.0 and of the console. The API lacked all of the newest 1,000, and evidence the first 45,138.

**Cause.** The asker stopped at the first piece that passed its limit. A file is sorted by client, and has only one archiver's shards.

**Fix.** The limit is part of the question. The archiver keeps the best so far, and skips files and row groups that cannot beat them. Cut evidence has exactly 100,000 records, states its coverage only up to the cut, and says where to go on. The API gives `rest_until`.

**Cost.** The archiver holds up to twice the limit, and the first record comes only when the search has ended.

**Test.** `history/api-omits-the-newest-flows.py`, also with `two`; `history/evidence-is-not-the-first-100000.py`; `the_first_and_the_newest_are_those_of_a_pass_over_all_records`, on seeded random archives.
