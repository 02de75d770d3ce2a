# A second restore onto the same machines founded an empty cluster
**Found by** the check of the fixes to restores. It came with fe15a44f.

**It showed** when new access folders were copied over those of an earlier restore, or a local cluster's data was emptied and restored again. The keepers founded an empty cluster, and `restore` failed.

**Cause.** `restore-finished` named no cluster, and nothing took it away.

**Fix.** It holds the cluster's id, and a local `restore` removes it before it starts the keepers.

**Test.** `an_earlier_restore_does_not_stand_for_a_later_one`.
