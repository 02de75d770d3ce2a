# One 409 from a bucket lost confirmed records
**Found by** the check of the flow history of 0.7.0. After a 503 and a 409 for one upload, 500 of 1,500 records were confirmed to the workers and were nowhere.

**Cause.** `object_store` turns every 409 into "exists already". S3 also sends it when two requests meet, and nothing has been written. The writer ignored that answer for its pending file, and the move then took the absent source for a finished move. By reading, a 409 for a merge's entry could also land later, after its pending file had been deleted.

**Fix.** A pending file has a key of its own, so it is written without a condition, and then looked at. An entry's refusal counts only once the log shows that number; otherwise the commit fails and is tried again. A pending file that upkeep has barred and deleted between the write and the look is no error: four racing archivers showed that in 1 of 12 runs.

**Cost.** One more request for each commit.

**Test.** `history/bucket-conflict-loses-confirmed-records.py`, and `history/drill.py`, which also answers entries so.
