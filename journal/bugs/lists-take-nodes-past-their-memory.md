# Lists took nodes past their memory
**Found by** the check under load.

**How it showed.** Four loads of 60 MiB took keepers to 460 MiB of 256.

**Cause.** The room for lists was a constant, and no node was charged for it.

**Fix.** Lists in force may take a fifteenth of the smallest node's memory, and more is refused at the first piece. What is held counts against the room for state.

**Test.** `small_nodes_refuse_large_lists_and_hold_few_versions`.
