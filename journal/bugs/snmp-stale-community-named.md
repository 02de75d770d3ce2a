# One stale community named a poller
**Found by** the check of the fixes to readers and rules: its 24 other communities were answered within 8 ms. 0.4.0 did the same.

**Cause.** One overdue community made all overdue.

**Fix.** Those of the last half second count only one for each older one. Not counting them at all would miss a guesser who stops just past the threshold.

[A timer](verdicts-that-were-put-off.md) has since replaced that.

**Test.** `a_known_community_excuses_no_guess_and_a_stale_password_is_none` in `crates/rules/tests/searches.rs`.
