# A keeper on a full disk forgot its starts
**Found by** a check of the manual's steps.

**How it showed.** After 200 s with a new storage key and no room, a copy that had been refreshed in place was refused.

**Cause.** Each try to renew the small files listed a new start, and only 1,000 are kept.

**Fix.** A run has one mark, however often it tries.

**Tests.** `a_start_that_is_noted_again_and_again_pushes_no_other_out`.
