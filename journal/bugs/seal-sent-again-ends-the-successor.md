# A seal that was sent again could end the successor
**Found by** the check of the record. The operator was cut off for 4 s during one `seine seal`, and the tap stayed ended under a green status.

**Cause.** A command is sent again if its answer is lost. A seal named only the source, and an ingress that waits for the seal opens that again at once.

**Fix.** `seine seal` names the session that it saw. **Cost.** It first asks for the status.

**Tests.** `taps/repeated-seal-*` and `a_seal_that_is_sent_again_spares_the_successor`.
