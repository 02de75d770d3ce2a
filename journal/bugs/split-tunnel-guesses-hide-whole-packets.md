# The guesses about split tunnels hid packets that a tap had whole
**Found by** the check of clients and connectors, on a real cluster. 6cdc6deb did not have it.

**It showed** on one perfect tap, with 40 HTTP guesses in a host's own 6in4 tunnel and no alert.
- Two other first fragments 0.15 s earlier made the tunnel pass for split. The request's first fragment was then read alone, and its rest found nothing to join.
- A datagram with a slightly lower ID, between the request's fragments, ended the request.

**Cause.** Both guesses threw fragments away, on evidence that the sender picks.

**Fix.** A first fragment that is read alone stays held, so its rest gives the whole packet, and [the stream takes that copy](cut-copy-hides-a-whole-one.md).
A datagram is a leftover only after 64 other fragments of its direction, where Linux gives it up too.

**Not built.** To read a first fragment only after it has waited would need no guess, but a source gives one packet for each frame.

**Cost.** The tap of a split tunnel holds up to 32 MiB of first fragments, as 6cdc6deb did. A file saves them with its batches: one run wrote 107 MB to its keeper, in place of 11. Where the guess was wrong, a rule on `packet` sees that packet twice.

**Tests.** `a_tap_that_gets_only_first_fragments_…` and `a_lower_id_does_not_end_…`.
