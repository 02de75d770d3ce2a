# Exact scores made a DNS flood fill memory sooner
**Found by** `dns-flood-fills-memory-sooner.py`, which had frames refused as `no_memory` in about two runs of three.

**Cause.** Since sums became exact, a key kept 16 bytes for each amount, and `domain_flood` raises several scores for each query.
A worker's state peaked at 192 MB where it had taken 139 MB.

**Fix.** A key with over 1,024 amounts packs the older ones, as gaps and sizes of variable length. Sums stay exact.

**Test.** That script, `a_flooded_key_takes_a_few_bytes_for_each_amount` and `packed_amounts_leave_either_end_as_they_came`.
`a_busy_sum_…` and `a_score_has_no_cap_…` had required 16 to 32 bytes for an amount. They now require 2 to 4, and 4 to 8. Nobody else has judged that change.
