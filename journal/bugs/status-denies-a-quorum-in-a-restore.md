# In an unfinished restore the status denied a quorum

**Found by** the check of the operator's tools on 5b6dfd8e.

**How it showed.** After a restart, `seine status` gave up, and said that ready keepers had no quorum.

**Cause.** A new leader of control holds the status for up to 4 s for the store's totals, and none come in a restore.

**Fix.** It does not wait for them once it has heard of the restore.

**Test.** `restores/status-denies-a-quorum-in-a-restore.py`, which fails on 5b6dfd8e.
