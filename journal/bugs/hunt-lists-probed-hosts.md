# A hunt listed hosts that a scanner had only probed
**Found by** the check of the flow history of 0.7.0. A listed scanner sent from port 53, and 250 silent hosts had "reached" it.

**Cause.** The sender's low port makes it the record's server.

**Fix.** A client has reached an entry only if it sent a packet, or the flow shows that it must have. That holds for answers of DNS too, which anybody can send; so a look-up whose query passes no tap is no longer found. A host that answers such a probe is still listed, since a record does not say who spoke first.

**Test.** `history/hunt-lists-hosts-that-a-scanner-only-probed.py`, `a_flow_counts_once_…`.
