# Commands that changed a local cluster's keepers at once got in each other's way
**Found by** the check of the operator's tools, as a lead.

**How it showed.** Three `keepers add` chose one name. `seine restart` beside `keepers remove` started the removed keeper again, or waited for it for ever.

**Cause.** Each command read the roster once, and acted on it much later.

**Fix.** Naming, starting and removing a node each read the roster under the lock for starts. Nobody holds it while waiting for the cluster, so `keepers add` can still end the wait of a `keepers remove`.

**Test.** `commands_that_change_the_keepers_can_run_at_once`.

**Near it**, the next check of the tools found two more waits without end. After a restore, `keepers add` chose the name of a later keeper, and now passes over every name that has a data folder
(`restores/keepers-add-hangs-after-a-restore.py`). `keepers remove` counted a dead keeper that held nothing as a spare, and now refuses (`keepers/keepers-remove-counts-a-dead-keeper.py`).
`seine up` also revived a keeper that was removed while it waited, and now reads the roster in each round (`keepers/up-revives-a-removed-keeper.py`).

`keepers remove` also waited without end beside a keeper that had just died. It now looks for spares while it waits (`keepers/keepers-remove-counts-a-keeper-*`).

When it then fails, it takes the retirement back (`keepers/refused-keepers-remove-*`).
