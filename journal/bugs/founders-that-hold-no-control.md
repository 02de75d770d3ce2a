# Emptied founders overlooked the founders that had the data
**Found by** the check of the operator's tools. Of six first keepers, the three that had founded control were removed and emptied. They came up first after an outage and founded a second control, and all alerts stopped.

**Cause.** Founders wait for, and are called by, only keepers that are not in the charter. But only `replicas` of those in it found control.

**Fix.** Every keeper that does not found control counts as a later one.

**Test.** `restores/emptied-founders-overlook-*`.
