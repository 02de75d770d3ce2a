# K32: an outage of sessions over ten minutes old is a scan (open)
**Found by** the check of field use. `testing/bugs/field/outage-of-lasting-sessions-is-a-scan.py` shows it.

**Cause.** In `crates/flow/src/history.rs` only a new contact renews a service. A lasting flow raises no event, so no rule can see that it is in use.

**What a fix needs.** None was tried. Renewing when the flow ends is too late: a cut flow is still open when its client calls again, and is forgotten without an event.
So a server's packet must renew the service every few minutes, for example when it carries the flow's age past a multiple of five minutes. That must stir a quiet series.
