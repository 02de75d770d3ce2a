# A second restore hid the first from an API reader with no mark
**Found by** the check of the API, on real processes.

**How it showed.** A restore undid 10 of a reader's 20 alerts. After another backup and restore, `from=20` got 200, and the reader skipped 10 alerts.

**Cause.** Only the last restore's end was compared.

**Fix.** The lowest end of all the log's forebears counts.

**Cost.** After a second restore, a reader with no mark gets 409 once though it is right at that backup's end. Its offset may be one of the log that was lost first.

**Test.** `restores/second-restore-hides-the-first-from-an-api-reader.py`.
