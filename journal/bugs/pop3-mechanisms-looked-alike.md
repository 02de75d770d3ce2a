# Two mechanisms of POP3 under TLS passed for one
**Found by** the check of the fixes to readers and rules, by reading: a stale password that was sent by AUTH PLAIN and then by USER and PASS counted twice. No real client was tried.

**Cause.** Tries were alike if they had as many prompts, and these have one each.

**Fix.** The prompts must have as many bytes.

**Test.** `tries_by_one_mechanism_are_alike_and_those_by_three_are_not` in `crates/protocols/tests/protocols/encrypted.rs`.
