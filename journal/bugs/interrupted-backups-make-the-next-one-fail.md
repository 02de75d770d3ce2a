# An interrupted or paused backup held up the next
**Found by** a check of the manual's steps, also as `paused-backup-blames-the-cluster.py`.

**How it showed.** After two interruptions, or a pause of 16 s, a backup exited with 1 and called a healthy cluster down.

**Cause.** The leader had room for one export, which it held for 10 s, also for callers that had gone.

**Fix.** An export shares the incidents until they change, and its pieces are made as they are fetched. So any number can be open.

**Tests.** `exports_that_nobody_fetches_hold_up_no_other`.
