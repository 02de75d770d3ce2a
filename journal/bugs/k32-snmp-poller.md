# K32: a poller with 24 valid communities was named
**Found by** the check of field use, with Net-SNMP: once for asking all at once, and once for an outage of six minutes.

**Cause.** The rule judged at the request, and forgot after one window that a community had worked. Its score also faded later than its marks, so a community could count twice.

**Fix.** Unanswered communities are one exact set, which counts in full once its oldest has waited 1 s. Rules have no timers, so the flow's contact, which comes 1 s after its
first datagram, judges a short burst. It asks for only half a second: with a whole one, onesixtyone hid at Net-SNMP when its first guess was right.
A community that worked is kept until it has not been used for 2 hours.

**Cost.** An alert can come 1 s later. A contact is reported once a minute, so at an agent that he has just reached, a guesser can send under 200 communities in one second, once in a window. [A timer](verdicts-that-were-put-off.md) has since mended that.
Each UDP contact takes one more look-up on a worker.

**Test.** `a_community_has_a_second_to_be_answered_and_one_that_was_outlasts_an_outage` in `crates/rules/tests/searches.rs`.
