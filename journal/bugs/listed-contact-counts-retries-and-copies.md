# `listed_contact` counted retries and copies
**Found by** a check with a threshold of 2, which one SYN and its repeat reached.

**Cause.** The rule counted `flow_started`, which comes again after each failure.

**Fix.** Tries with the same ports count once in 2 minutes.

**Test.** `a_try_counts_once_whatever_its_repeats_and_copies`.
