# J15: a SIP guesser hid by fetching each nonce on another port
**Found by** the check of known issues.

**Cause.** A challenge of a nonce that the flow has not seen is no failure, since a phone opens each registration with its last one.

**Fix.** One such exchange does equal the phone's, but the phone then gets in. So it is `login_put_off`, and `password_guessing` names 20 on one account with no login.
Calling it a failure would name an exchange that registers all its lines at once. A flow that has met a challenge gives none, which spares a trunk in an outage.

**Left.** They count for each account, so such a spray is left to `user_enumeration`, and they make no later login a break-in.

**Tests.** `a_nonce_from_elsewhere_puts_off_a_client_that_has_met_no_challenge` in `crates/protocols/tests/protocols/sip.rs`, and
`a_client_that_is_put_off_guesses_if_it_was_refused_or_never_gets_in` in `crates/rules/tests/guessing.rs`.
