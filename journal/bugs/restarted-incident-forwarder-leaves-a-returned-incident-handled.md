# A restart of the incidents' forwarder left a wrong last line

**Found by** the check of clients and connectors on 5b6dfd8e.

**How it showed.** An incident returned, or was silenced, while the forwarder was down. The receiver kept `handled`, or `active`.

**Cause.** The forwarder saved what the receiver had confirmed, and took that for all that it had got.

**Fix.** It saves each look with its unconfirmed lines before it sends them. After a restart it sends those again, unless a newer line replaces them. That costs a second write of its state for each look that finds a change.

**Test.** `an_incident_that_was_sent_but_not_confirmed_…`
