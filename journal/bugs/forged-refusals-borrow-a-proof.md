# Forged refusals borrowed the proof of one real login
**Found by** reading for other ways to forge a proof.

**Cause.** An alert took `spoofable` from its last event. After 19 forged refusals, the victim's own typo or login listed it.

**Fix.** A rule counts unproved evidence apart. While there is any, only a threshold's worth of proved evidence proves the alert. So a guesser gains nothing by adding forged refusals either.

**Test.** `forged_refusals_neither_borrow_a_proof_nor_take_one_away`.
