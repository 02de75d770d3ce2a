# After `seine restore`, records were stored twice
**Found by** the check of the flow history of 0.7.0. All 500 records of a file that was read again were doubled, in hunts and evidence too.

**Cause.** The new cluster had another origin, whose progress began at nothing, and searches joined all origins.

**Fix.** Where [timelines](../the-archives-timelines.md) overlap, a record is left out if stored ones of its flow have all its packets.

**Cost.** A commit in the overlap reads the stored files of its span.

**Test.** `history/restore-stores-records-twice.py`, `tests/restores.rs` of the archive.

The first fix had a fault of its own: once retention had deleted the lost cluster's files, the new timeline still claimed the span whose records it had left out. A file's deletion now cuts the coverage of every timeline that has passed its start (`history/restored-cluster-claims-expired-records.py`).
