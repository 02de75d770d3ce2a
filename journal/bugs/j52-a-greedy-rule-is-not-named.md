# J52: a rule that filled the memory was not named
**Found by** the journal's list of open faults. `memory_full` said only to add memory.

**Cause.** Shards and stores reported one sum for all tables.

**Fix.** Each also reports the rule whose tables take the most. Two reports of one rule add up, and otherwise the larger stays. `memory_full` names that rule
if it holds over a quarter of the workers' state or of the store's.

**Cost.** A few bytes in each tally. The size is a lower bound, and of two greedy rules only one is named.

**Test.** `commands/greedy-rule-is-not-named.py`.
