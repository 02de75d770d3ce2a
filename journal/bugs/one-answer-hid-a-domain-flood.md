# One answer hid a burst of a domain flood
**Found by** the check of the fixes to readers and rules: 10,000 unanswered names in bursts of half a second.

**Cause.** At a server that had answered, the names of the first second were dropped.

**Fix.** They wait in a score of the pair, which answers lower, and count against the domain once the pair is overdue. The client's next query judges that, or its contact. A contact comes 1 s after the first
query, so it asks for only half a second, if under a tenth is answered. The domain needs the threshold both in such names and in different ones, so neither retries nor answered names make a flood.

**Cost.** Names that are later answered reach the store again, as in 0.4.0. A burst of under a second is missed if neither a query nor a contact of its pair follows within the window. [A timer](verdicts-that-were-put-off.md) has since mended that.

**Test.** `an_answer_amid_a_burst_only_puts_off_the_verdict` in `crates/rules/tests/dns.rs`.
