# A removed founder misled a keeper with an empty disk
- **Found by** the check of records. After a power loss a keeper came back empty, beside a founder that had been removed while it was dead. The cluster stayed down until an operator acted. 0.4.0 resumes.
- **Cause.** With no map, it believed the founder's stale one, in which it holds data. It then took the present keepers for leftovers of a restore, for as long as the founder kept speaking.
- **Fix.** A keeper that began with no map has no copy that could show a restore. So others' talk does not prolong its 10 s of doubt. The later map must still need it, and outlive a restore.
- **Cost.** Such a recovery takes 10 s more than in 0.4.0. If that keeper restarts within them, it has saved the stale map, and waits until the founder is stopped.
- **Test.** `operator/removed-founder-misleads-an-empty-keeper.py`, which fails without the fix.
