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

## Two missing segments gave a false break-in
**Found by** the check of gaps: `field/two-missed-segments-are-a-break-in.py`.

**Cause.** A command behind a hole was read after the gap that held its reply, so all later replies paired one off. And a reader trusted its pairing straight after a gap,
so with a client that pipelines, one missing segment was enough.

**Fix.** Each segment that is read first makes gaps of the holes that it acknowledges, in one place for both directions. The queue of commands counts the replies that are owed across a gap,
and until that count comes out even no user is reported as let in.

**The check of that fix** found that the count never came out even if the gap held no command or several replies. A proxy's connection then had refusals and no successes for good, and was named (`field/http-gap-*`).
So eight single turns now end the doubt, unless the client was ever seen to pipeline: one that sends a command for each reply looks just like one that takes turns. `a_doubt_ends_only_for_a_client_that_takes_turns` shows both.
Four turns were tried first, and let in a refused user in the test below, whose client pipelines from a first command that is lost. Eight pass only since its dialogue is no longer. Such a client can still get a false login.

**Cost.** Up to seven true logins are lost after such a gap. For a client that pipelines, all later ones of the connection can be, also after two gaps.

**Left.** A hole that holds two commands or two replies of a client that pipelines can look exactly like one of a client that takes turns. Only reporting no success after any gap would close that,
and would lose each break-in behind one missing segment. `known_issue_one_hole_with_two_…` shows it.
Redis, and IMAP where a client pipelines under one tag, keep queues of their own and lack this count. In Redis that needs a server that answers `+OK` before any login.

**Test.** `missing_segments_let_in_nobody_who_was_refused` loses each choice of up to three segments.

`field/one-missed-request-*` shows the false login that the eight turns let through, as 720b750 did, and is expected to fail.
