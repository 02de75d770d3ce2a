# A copy that failed after "200 OK" lost confirmed records
**Found by** the check of the flow history of 0.7.0. One such answer deleted the only copy of 500 records.

**Cause.** S3 may put a copy's error into the body of a 200. `object_store` looks there for two codes only, and its `rename` then deletes the source.

**Fix.** A move in a bucket is a copy, a look at the target and its size, and only then the deletion. That holds for a merge's parts too. No list of error codes is needed. A source that is not found counts as moved only if its target is there or a listing lacks it too, since one wrong 404 would have had the same effect.

**Cost.** Two more requests for each move.

**Test.** `history/bucket-copy-that-fails-loses-confirmed-records.py`, `history/drill.py`.
