# An archiver that was shut out still got every flow
**Found by** the check of the operator's tools of 0.7.0.

**How it showed.** After a new authority, the keepers refused the old archiver, but worker nodes sent it 30 of 30 later records.

**Cause.** A worker node kept its archivers while control listed none, to bridge an election. Its connections were never checked again.

**Fix.** It sends only to those that control lists.

**Cost.** After an election, records wait until the archivers have reported, and each shard's place is asked for again.

**Tests.** `history/archiver-that-was-shut-out-still-gets-the-flows.py`.
