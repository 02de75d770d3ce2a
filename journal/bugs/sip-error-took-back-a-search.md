# Any error took back a search for SIP extensions
**Found by** the check of the fixes to readers and rules: 300 extensions, each followed by made-up credentials that got 483.

**Cause.** The fix for a trunk's outage took any other response to any credentials for a challenge that was met.

**Fix.** They must answer a challenge of that flow, and the response must not be one that a proxy gives before it looks at them (400, 416, 420, 483).

**Left.** A scanner who answers each real challenge and provokes another error, or a 100, looks like an exchange in an outage. An exchange that answers in another connection is not spared in one, as in 0.4.0.

**Test.** `a_challenge_is_met_by_an_answer_to_it_that_the_server_may_have_taken` in `crates/protocols/tests/protocols/sip.rs`.
