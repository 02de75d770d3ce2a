# An upgrade lost a success behind a missed segment
**Found by** a check of upgrades from 0.5.0 in mid-trace: 80 of 600 `guess_succeeded` were never saved.

**Cause.** The reader of format 5 dropped the counts of stray and owed replies. A hole that was open at the switch then awaited a reply that had already passed.

**Fix.** Both counts are converted.

**Test.** `a_reply_that_format_5_saw_before_its_gap_is_not_awaited_again`.
