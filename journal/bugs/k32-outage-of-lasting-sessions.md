# K32: an outage of sessions over ten minutes old was a scan
**Found by** the check of field use. `testing/bugs/verdicts/outage-of-lasting-sessions-is-a-scan.py` shows it.

**Cause.** In `crates/flow/src/history.rs` only a new contact renews a service. A lasting flow raises no event, so no rule can see that it is in use.

**Fix.** A packet that carries a settled flow's age past a multiple of 69 s, with the default `flow.contact`, renews its service for ten minutes. That stirs a quiet series, so it does not depend on
bursts. A flow that was met in mid-stream makes its service known if both sides have sent. Renewing when the flow ends would be too late: a cut flow is still open when its client calls again.

**Cost.** A few instructions for each series, one look-up for each lasting flow in 69 s, and an entry for each service that was met in mid-stream. It was not measured.

**Test.** `a_service_is_remembered_while_a_session_with_it_lasts` in `crates/flow/tests/flows/contacts.rs`.
