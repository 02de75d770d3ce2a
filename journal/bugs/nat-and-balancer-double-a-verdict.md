# A verdict counted twice past a NAT and a balancer
**Found by** a check with three taps: 8 typos raised `account_guessing`.

**Cause.** The rules keep a verdict's first sight, and the third had only its number in common with that.

**Fix.** Where both addresses differ, the same credentials and the same port or number make a copy. Keeping the latest sight instead would fail when the taps' clocks reorder them.

**Test.** `a_verdict_counts_once_before_a_nat_behind_it_and_behind_a_balancer`.
