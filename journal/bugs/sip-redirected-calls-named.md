# An exchange whose calls were redirected was named
**Found by** the check of the fixes to readers and rules: `password_guessing`, with one TCP connection for each call and 302 for the right credentials.

**Cause.** Only a login took back a put-off. The reader spared a client that had met a challenge, but only in the same flow. There one 404 also hid any number of guesses for 32 s.

**Fix.** The reader spares nobody, and gives `challenge_met` instead, which takes back one put-off of that account in any flow. It comes with the answer to a challenge of the flow, since the final
response may take minutes. For a nonce from elsewhere it comes with a final response that is no challenge, no refusal and no fault of the request.

**Cost.** One more event. A guesser with nonces from elsewhere can hide each guess by one more request, which looks like a phone's whose server is down.

**Tests.** `a_nonce_from_elsewhere_puts_off_a_client_until_it_meets_a_challenge` in `crates/protocols/tests/protocols/sip.rs`, and
`a_phone_has_time_to_meet_its_challenges_and_each_takes_back_one` in `crates/rules/tests/guessing.rs`.
