# A phone that renewed its subscriptions together was named
**Found by** the check of the fixes to readers and rules: `password_guessing` named 24 renewals that each got in within 70 ms.

**Cause.** The fix of J15 counted a put-off at once.

**Fix.** A put-off has 2 s to be met. Younger ones count only one for each that has waited in vain, so a steady guesser is still named at the threshold.
Asking only that the oldest has waited would name the phone after one lost datagram.

**Cost.** A guesser with nonces from elsewhere who stops within 2 s is not named, as in 0.4.0. [A timer](verdicts-that-were-put-off.md) has since mended that.

**Test.** `a_phone_has_time_to_meet_its_challenges_and_each_takes_back_one` in `crates/rules/tests/guessing.rs`.
