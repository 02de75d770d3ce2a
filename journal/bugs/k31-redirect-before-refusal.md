# K31: a redirect before the refusal was a break-in
**Found by** the check of field use, with nginx and `curl -L`: severity 1 for a guesser who never got in.

**Cause.** `guess_succeeded` spared a redirect only if its password had been refused before.

**Fix.** A password that is redirected and then refused shows that this server's redirects prove nothing. That is kept for the pair, which covers a spray, and for the
account, which covers many clients with one try each. A redirect no longer makes its client known to the account, or the real login after it would be missed.

**Cost.** A guesser who first asks for an address that redirects everybody, and later does not follow the redirect that his right password earns, is named only as a guesser.
Those frames equal the false alert's.

**Test.** `a_redirect_is_no_break_in_where_wrong_passwords_get_one_too` in `crates/rules/tests/guessing.rs`.
