# `seine restart` started no keeper when two of three were down
**Found by** the check of the operator's tools. It exited with 1 after 15 s, though its help says that a node which is down is started first. So did 0.4.0.

**Cause.** It asked control before it started anything, and would then have waited for one keeper at a time.

**Fix.** The keepers that are down start together, before anything is asked.

**Test.** `keepers/restart-starts-no-keeper-*`.
