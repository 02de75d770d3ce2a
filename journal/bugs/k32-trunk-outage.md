# K32: an exchange was named while its trunk was down
**Found by** the check of field use: each call got the routine 407 and then 503.

**Cause.** Only ringing, an answer or "busy" took a challenge back.

**Fix.** Any response to credentials but a refusal is a `doubtful` `user_accepted`. It takes back that number's challenge and earns nothing more, since anybody can provoke an error.

**Tests.** `any_response_to_credentials_but_a_refusal_meets_the_challenge` in `crates/protocols/tests/protocols/sip.rs`, and
`a_challenge_that_is_met_counts_no_more_and_excuses_nothing` in `crates/rules/tests/searches.rs`.
