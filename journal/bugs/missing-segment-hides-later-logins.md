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

## What the check of this fix found
The first version read logins behind a hole that 0.4.0 had lost, and got some of them wrong. Its tests were of FTP alone, had no close, and accepted the first fault below. Three gave a false `guess_succeeded`.

| Script in `testing/bugs/field` | Cause | Fix |
|---|---|---|
| `missed-user-*` | A PASS behind a gap went under the name before it. | A gap in the commands of FTP and POP3 drops the name. |
| `missed-http-reply-*` | A status line after the rest of a missed response went unread, so each later one was taken for the one before. | A request that finds the responses lost starts a new line in them. |
| `late-first-reply-*` | Off its ports a direction is no dialogue until its first bytes come, so nothing waited for them. | A direction whose start is in the hole waits like a dialogue. If that start is lost, the readers are told. |
| `close-overtakes-*` | A FIN ended the wait, and the hole became a gap for good. | A close ends no wait for a hole. |

`no_missing_segment_makes_a_login_false_or_costs_more_than_one` and `a_segment_that_the_close_overtakes_costs_no_login` now lose and delay each segment of six dialogues in turn.

A login behind a missed USER has no name, so `suspect_login` cannot excuse it as anonymous, and still names the client in `missed-user-*`.
