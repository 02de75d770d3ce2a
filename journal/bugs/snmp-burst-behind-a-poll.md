# A burst of communities behind a good poll was missed
**Found by** the check of the fixes to readers and rules: 190 guesses in 0.4 s on a flow that went on polling.

**Cause.** A request with a community that had worked judged nothing, and an old flow has no contact.

**Fix.** Every request judges.

Bursts that no request follows needed [a timer](verdicts-that-were-put-off.md).

**Test.** `a_known_community_excuses_no_guess_and_a_stale_password_is_none` in `crates/rules/tests/searches.rs`, whose price is held against a burst again.
