# Two `seine restart` at once hung
**Found by** the check of the manual's steps.

**How it showed.** One waited for ever, or said that a node does not stop.

**Cause.** Each waited for a name to stop, which the other had started again. They could also stop two keepers at once.

**Fix.** A command waits for the process that it signalled, and restarts take turns node by node. One that waits for a keeper to be dispensable holds no turn.

**Test.** `nodes::restarts_at_once_all_end`.
