# K32: a phone that dials key by key was named
**Found by** the check of field use: `user_enumeration` after eight answered calls.

**Cause.** Each start of a number counted as a name that was turned away.

**Fix.** A number takes back its own start from the last 30 s. Sparing 484 would not do, since a start also gets 401 or 404, and a search for prefixes gets 484.
A start that is sent again counts again, so it buys a scanner nothing.

**Test.** `a_number_takes_the_place_of_its_start` in `crates/rules/tests/searches.rs`.
