# A keeper that moved twice hung `keepers wait`
**Found by** the check of the fix for [K9](k9-keepers-and-addresses.md): `keepers/keeper-moved-twice-hangs-keepers-wait.py`.

**How it showed.** After a move in an outage and another within 10 s, peers kept to the address in between, and `keepers wait` never returned.

**Cause.** A move that gossip had told of was laid over the map for 10 s, also over control's later word.

**Fix.** It is dropped once the map's address for that keeper changes. That costs nothing.

**Test.** `a_move_is_believed_only_until_the_map_has_a_later_one`.
