# J52: a rule that fills the memory is not named (open)
**Found by** the journal's list of open faults. `rules/greedy-rule-is-not-named.py` shows it: `memory_full` says only to add memory.

**Cause.** Shards and stores report one sum for all tables.

**A fix that is untried.** Each also reports, in its tally, the rule whose tables take the most. Two reports of one rule add up, and otherwise
the larger stays. `memory_full` then names that rule.
