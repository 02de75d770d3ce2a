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

| Script in `testing/bugs` | Cause | Fix |
|---|---|---|
| `missed-user-*` | A PASS behind a gap went under the name before it. | A gap in the commands of FTP and POP3 drops the name. |
| `missed-http-reply-*` | A status line after the rest of a missed response went unread, so each later one was taken for the one before. | A request that finds the responses lost starts a new line in them. |
| `late-first-reply-*` | Off its ports a direction is no dialogue until its first bytes come, so nothing waited for them. | A direction whose start is in the hole waits like a dialogue. If that start is lost, the readers are told. |
| `close-overtakes-*` | A FIN ended the wait, and the hole became a gap for good. | A close ends no wait for a hole. |

`no_missing_segment_makes_a_login_false_or_costs_more_than_one` and `a_segment_that_the_close_overtakes_costs_no_login` now lose and delay each segment of six dialogues in turn.

A login behind a missed USER has no name, so `suspect_login` cannot excuse it as anonymous, and still names the client in `missed-user-*`.

## Two missing segments gave a false break-in
**Found by** the check of gaps: `logins/two-missed-segments-are-a-break-in.py`.

**Cause.** A command behind a hole was read after the gap that held its reply, so all later replies paired one off. And a reader trusted its pairing straight after a gap,
so with a client that pipelines, one missing segment was enough.

**Fix.** Each segment that is read first makes gaps of the holes that it acknowledges, in one place for both directions. The queue of commands counts the replies that are owed across a gap,
and until that count comes out even no user is reported as let in.

**The check of that fix** found that the count never came out even if the gap held no command or several replies. A proxy's connection then had refusals and no successes for good, and was named (`logins/http-gap-*`).
So eight single turns now end the doubt, unless the client was ever seen to pipeline: one that sends a command for each reply looks just like one that takes turns. `a_doubt_ends_only_for_a_client_that_takes_turns` shows both.
Four turns were tried first, and let in a refused user in the test below, whose client pipelines from a first command that is lost. Eight pass only since its dialogue is no longer. Such a client can still get a false login.

**Test.** `missing_segments_let_in_nobody_who_was_refused` loses each choice of up to three segments.

## The eight turns let a false break-in through
**Found by** the check of that fix: `logins/one-missed-request-*`. Its client keeps one request in flight, and only the missed one would have shown that.

**Cause.** No number of turns tells such a client from one that takes turns. The hole does, and its evidence was weighed as a guess.

**Fix.** The eight turns are gone. Beside its guess, the queue counts the replies that are surely due: a hole where a command must begin holds at least one, unless replies were missed too.
A client that sends a command while one is surely due pipelines. Any other is in step at its next command. In POP3, a `+OK` for a PASS whose USER was refused is that USER's reply, which puts the pairing right.

**Cost.** None in speed. A client that takes turns no longer loses seven logins. One whose only overlap is hidden by holes in both directions is trusted at once, and not after eight turns.

**Tests.** `no_number_of_turns_ends_the_doubt_…`, `a_refused_user_shows_…` and `a_doubt_ends_only_for_a_client_that_takes_turns`.

**Left.** If the taps miss every sign of pipelining, such as both first requests or the connection's start, the packets equal those of a client that takes turns, up to the last reply
(`known_issue_a_client_whose_first_overlap_…`). Only holding each success until the close would tell them apart, and a proxy's refusals would name it meanwhile.

A client that never lets its queue run dry stays in doubt, and loses its successes in HTTP (`known_issue_a_client_that_never_waits_…`). Two ways out were worked through on example traces, and rejected.
Pairing by the count lets in a refused user when one hole holds three requests of a batch. Taking the client's deepest queue so far for its limit does so when it sends more at once.
Left to try: keep the requests since the gap, and pair them from the end once the queue runs dry. That needs a new saved form of four readers.
Redis, and IMAP under one tag, keep queues of their own and lack the count.

## A hole's own timer dropped a login whose verdict was held
**Found by** making three tests of holes strict again. The first fix had them run without acknowledgements, which hid this.

**Cause.** A reply goes before a gap if a login awaits it, but not if the hole's 5 s ran out first. And a reply that waited only for that hole stayed held.

**Fix.** That timer reads such replies first, and the others after the gap.

**Tests.** `a_later_hole_has_its_own_time` and its two neighbours now run with and without acknowledgements.

## Two more false break-ins in HTTP
**Found by** the check of the fix that removed the eight turns.

| Script in `field` | Cause | Fix |
|---|---|---|
| `two-missed-segments-end-*` | Holes in both directions hid the first overlap, and the client was trusted at once. | The eight turns are back for this case alone: replies were missed, and the count says that one is still due. |
| `missed-head-of-a-post-*` | The body ended no line, so the next request was taken for more of it and not counted. | While the reader has lost its place, a reply that finds no request starts a new line. |

**Cost.** A client that takes turns again loses up to seven logins after holes in both directions, if the count is not even. Its packets equal the other's, and a false break-in is worse.

**Tests.** The two scripts, and `a_doubt_ends_only_for_a_client_that_takes_turns`.

**Left.** A request that follows such a body before any reply is still not counted (`known_issue_a_client_whose_missed_head_…`). Finding it would take a search of bodies, whose text could pass for a request.
A client whose first overlap is hidden, and that keeps a request in flight for eight turns, is still trusted.
