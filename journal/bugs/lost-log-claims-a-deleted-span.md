# With `log/` lost, a span that retention had deleted was called covered
**Found by** the check of the flow history of 0.7.0: "Records: 0. Coverage: 100%".

**Cause.** The coverage was rebuilt from the files' notes, which are older than the deletion.

**Fix.** A note now says which files its writer knew, and when their last record was due. The rebuilt coverage begins there. A note of format 1 lacks that, so the first file's own span is left out too. A merged file now takes its parts' notes, and not the state at the merge, which claimed later files.

**Test.** `history/lost-log-claims-a-deleted-span.py`, `without_its_log_an_archive_does_not_claim_what_retention_has_deleted`.
