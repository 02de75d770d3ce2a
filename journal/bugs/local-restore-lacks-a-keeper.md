# A local cluster could not be restored once a keeper had been replaced
**Found by** the check of the operator's tools: `restores/local-restore-lacks-a-replaced-keeper.py`.

**How it showed.** After a restore, or with emptied folders, the keepers waited for one that no command started.

**Cause.** `keepers remove` takes it off the roster, which a restore does not put back.

**Fix.** If a keeper has been removed, `seine up` asks the others whether they need it, and then starts it.

**Cost.** Such an `up` first waits for that survey.

**Test.** `a_keeper_that_was_removed_since_is_started_for_a_restore_or_a_fresh_start`.

**A later check** restored a copy whose keepers were two generations after the founders, and had been replaced too. No keeper that `up` started had heard of them, so it founded an empty cluster and exited with 0.
Now, if no listed keeper has data, `up` first starts each removed one whose own map says that it has. `restores/local-restore-founds-*` shows it.

**The check of that fix** emptied the present keepers to start afresh. `up` took what a removed keeper had left behind for a restored copy, and hung or served its stale alerts (`keepers/up-revives-*`).
`keepers remove` now renames that folder. It deletes nothing, since a keeper that was dead may hold alerts that were presumed lost. Folders that 0.4.0 has left must be emptied by hand.

`keepers remove` then failed where that folder is a mount point (`keepers/keepers-remove-fails-on-*`). Its files now go into a folder within it (`keepers/up-revives-* mounted`, which fails without that). What 0.4.0 has left looks just like a restored copy, so the upgrade moves it aside, when the cluster has shown that it runs without it (`old`).
