# A large number in evidence changed a decision
**Found by** a check whose evidence compared a count with 100,000.

**Cause.** A key that may keep over 65,536 joined close amounts once it held 900, so they faded early. Scores did too.

**Fix.** Only amounts of the same time are joined. A busy key now takes a few bytes for each amount in its window, where it took about 32 KiB in all.

**Test.** `a_key_with_very_many_amounts_is_exact`.
