# Commands that changed a local cluster's keepers at once got in each other's way
**Found by** the check of the operator's tools, as a lead.

**How it showed.** Three `keepers add` chose one name. `seine restart` beside `keepers remove` started the removed keeper again, or waited for it for ever.

**Cause.** Each command read the roster once, and acted on it much later.

**Fix.** Naming, starting and removing a node each read the roster under the lock for starts. Nobody holds it while waiting for the cluster, so `keepers add` can still end the wait of a `keepers remove`.

**Test.** `commands_that_change_the_keepers_can_run_at_once`.
