# A new window miscounted attempts
**Found by** a check of changes of rules.

**How it showed.** 2,600 probes gave 3,580 attempts.

**Cause.** The table of attempts was emptied with a new `window`, while the rule kept its counts.

**Fix.** The table keeps its state like any other. An actor's total starts afresh when its window's start moves, even back to an earlier one.

**Tests.** `each_miss_counts_once_at_any_pace_and_with_any_windows`.
