# Forged refusals borrowed the proof of one real login
**Found by** reading for other ways to forge a proof.

**Cause.** An alert took `spoofable` from its last event. After 19 forged refusals, the victim's own typo or login listed it.

**Fix.** A rule counts unproved evidence apart. An alert is proved if half of its evidence is, or a threshold's worth.

A first attempt asked for a threshold's worth whenever any was unproved. A check then found that one missed handshake kept a guesser off the list. One that forged most of its first alert's refusals still stayed off it for that window, and by pausing between windows for good.
The attempt that completes a threshold's worth of proved refusals now raises a second alert, which lists it. The same goes for an alert on logins that were put off, and for the rules on TCP streams. That costs one entry for each client whose alert is unproved.

**Test.** `forged_refusals_neither_borrow_a_proof_nor_take_one_away`.
