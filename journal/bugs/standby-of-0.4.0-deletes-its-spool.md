# A standby of 0.4.0 deleted the frames that its dead writer lacked (J16)
**Found by** the check of upgrades. A tap's writer died just after the keepers' switch, and about 2 s of frames were lost in half of the runs.

**Cause.** A standby of 0.4.0 leaves as soon as its successor captures. It last heard that the writer has all, so it deletes its spool.

**Fix.** The successor of such a standby holds its files open, and puts them back. That alone left a gap of 0.1 s in 6 of 16 runs, since the last chunk was only in memory. So the successor also makes itself known 1.5 s later.

**Tests.** `upgrades/writer-dies-at-the-upgrade-* 0.4` and `only_a_spool_that_is_deleted_…`
