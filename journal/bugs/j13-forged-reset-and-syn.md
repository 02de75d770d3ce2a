# J13: a forged RST and SYN hid 5 s of logins
What this leaves open is taken up by [following TCP by its numbers](../tcp-by-its-numbers.md).

**Found by** the independent check of detection. `logins/forged-reset-and-syn-hide-guessing.py` hid 30 guesses.

**Cause.** The SYN's false number put the real data behind a hole, and [a hole cost the logins behind it](missing-segment-hides-later-logins.md).

**Fix.** That of the hole. It costs such logins up to 1 s.

**Tests.** `a_forged_reset_and_syn_hide_no_later_login` in `crates/flow/tests/flows/order.rs`.

**Left.** The pair still starts a new flow, so a login that awaits its verdict is lost, and a guesser can send the pair after each password:
`known_issue_a_forged_reset_and_syn_hide_the_login_that_awaits_its_verdict`. A RST's number is not shipped, so it cannot be checked. Letting only a SYN-ACK replace a closed flow
would lose the attempts of ports that are used again.

**Tried.** The old session was kept beside the new one, and read the client's data too. A SYN-ACK dropped it, and a reply that went on at its number brought it back.
That found the login on any port, also with a SYN-ACK or a second pair forged, and with a verdict 3 s late. It was not kept. It took every answered flow past its bound of 300 bytes,
the model of flows would need the same mechanism, and the guesser can do without the SYN: after a RST it pauses in mid-line for the 5 s in which the flow is forgotten
(`known_issue_a_forged_reset_hides_…`). To close both, a RST must not end a dialogue unless its number is right, and batches would have to carry that number.
