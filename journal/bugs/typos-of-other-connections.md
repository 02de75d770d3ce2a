# Typos in other connections excused guesses in this one
**Found by** the check of the fixes to readers and rules, by reading.

**Cause.** In `flow_guessing` a login took back all the pair's slips on its account from one connection's score.

**Fix.** It takes back only those that the connection made.

**Test.** `typos_in_other_connections_excuse_no_guess_in_this_one` in `crates/rules/tests/guessing.rs`.

## That fix named pools
**Found by** the check of the rules: `logins/ldap-pool-of-connections-named.py`. A typo that was mended over another connection stayed on the first.

**Fix.** The rule remembers the connections of an account's and a password's last three failures, and a login takes each slip back from the connection that made it.

**Test.** `a_typo_may_be_mended_over_another_connection_of_a_pool`.
