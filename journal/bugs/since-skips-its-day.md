# On SeaweedFS, `--since` skipped its first day
**Found by** the check of the flow history of 0.7.0, with no fault: 500 of 1,500 records were found.

**Cause.** The listing began after `flows/DAY`. SeaweedFS then leaves that folder out, which S3 does not.

**Fix.** Every listing that begins at a day begins after a name inside that folder, in `Name::list_from`.

**Test.** `history/bucket-search-since-skips-its-day.py`, and the crate's test on SeaweedFS, which now spans two days.
