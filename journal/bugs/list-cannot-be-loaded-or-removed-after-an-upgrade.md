# After an upgrade, `threats` could be neither first loaded nor removed
**Found by** the check of the fixes to lists.

**It showed** as exit code 2: "this would empty the counts of `listed_contact`, which an earlier release laid out by its lists".

**Cause.** Stored rules of format 6 place their tables by what their lists hold. A load was refused whenever a table would move, also one that no handler used before, or uses after.

**Fix.** Only a table that is used on both sides of the change has counts to lose.

**Cost.** None.

**Tests.** The script, and `a_table_that_an_empty_list_leaves_unused_has_no_counts_to_lose`.
