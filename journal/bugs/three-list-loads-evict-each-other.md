# Three loads of large lists never ended
**Found by** the check of the core.

**Cause.** Control holds 128 MiB of lists that no rules name yet, and drops the one whose last piece is oldest. With three senders in turn, that was always the next one's.

**Fix.** The leader lets a list begin only if it fits beside those that were sent in the last 5 s. Its command asks again.

**Test.** `a_third_large_list_waits_…`.
