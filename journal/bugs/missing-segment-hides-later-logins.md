# One missing segment cost the logins of the next 5 s
**Found by** the check of a record against every promise, as a lead: after a missing segment in FTP, `detect` gave no `login_failed` for a whole login behind the hole.

**Cause.** The bytes behind a hole waited in their stream, while the other direction was read on. So replies were read before their commands, or the
gap dropped commands whose replies had waited.

**Fix.** A segment of a dialogue is early unless all that it acknowledges has come without a hole, and so is one that must follow an early one. If the missing segment comes through a slower tap,
all are read in their order. Otherwise the first reply's timer ends the wait after 1 s. The hole becomes a gap, since its receiver has acknowledged it, and the acknowledgements order the rest.
A reply goes before that gap if a login from before the hole awaits it.

Making the gap at once was rejected: it loses the login whenever two taps share a direction.

**Cost.** A reply behind a hole is read up to 1 s later than before.

**Tests.** `a_missing_segment_costs_no_other_login` and its neighbours in `crates/flow/tests/flows/order.rs`.
