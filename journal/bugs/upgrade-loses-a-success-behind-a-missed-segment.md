# An upgrade lost a success behind a missed segment
**Found by** a check of upgrades from 0.5.0 in mid-trace: 80 of 600 `guess_succeeded` were never saved.

**Cause.** The reader of format 5 dropped the counts of stray and owed replies. A hole that was open at the switch then awaited a reply that had already passed.

**Fix.** Both counts are converted.

**Test.** `a_reply_that_format_5_saw_before_its_gap_is_not_awaited_again`.

## From 0.4.0, and in Redis
**It showed** as 30 of 300 lost from 0.4.0, and 2 of 13,658 connections to Redis from 0.5.0.

| Cause | Fix | Test |
|---|---|---|
| 0.4.0 read replies while their commands waited behind a hole. Those then came out together, so the client seemed to pipeline, and never to wait. | A stray reply just before a gap shows that the client has waited, as one after it does. | The script with `0.4`, and `commands_whose_replies_format_4_read_first_…` |
| Redis's old form had a stray refusal only in its stage, which was dropped. So that reply was awaited again. | The stage is converted. | `a_refusal_that_format_5_saw_before_its_gap_…`. The cause is from reading, and the sweep was not run again. |

**Cost.** None.
