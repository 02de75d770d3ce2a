# A tier on `auto` changed while a keeper was down
**Found by** the check of the keepers.

**How it showed.** Once a crashed keeper's replicas were rebuilt, three partitions became one.

**Cause.** Only keepers that held replicas had to be up.

**Fix.** Every keeper that has not been removed must be up.

**Test.** `taps::reshapes::tiers_do_not_follow_a_keeper_that_is_only_down`.
