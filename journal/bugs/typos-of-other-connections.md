# Typos in other connections excused guesses in this one
**Found by** the check of the fixes to readers and rules, by reading.

**Cause.** In `flow_guessing` a login took back all the pair's slips on its account from one connection's score.

**Fix.** It takes back only those that the connection made.

**Test.** `typos_in_other_connections_excuse_no_guess_in_this_one` in `crates/rules/tests/guessing.rs`.
