# A second login to Redis shifted the verdicts
**Found by** the check of the rules: `logins/redis-verdicts-*`.

**Cause.** The reader ends at a login. The next AUTH woke only the client's side, since `+OK` was probed only at the start. So it stayed in the queue, and took the next refusal.

**Fix.** Every reply that a login can get is probed anywhere. Ingress already shipped them. The client's other requests are not all read, so such a `+OK` may be for one of those.
It takes its login off the queue, and is a success only once a refusal has shown the pairing.

**Cost.** A connection that writes keeps a reader. A second success with no refusal before it is still not reported, and neither is a first one after writes as the default user.

**Test.** `a_login_to_redis_takes_no_other_reply_than_its_own`.

## Requests and values that are not read moved the verdicts
**Found by** the check of that fix, which caused the first two.

| Script in `field` | Cause | Fix |
|---|---|---|
| `redis-large-write-*` | A SET beyond the reader's depth never joined the queue, so its `+OK` began the doubt. | A request that has begun joins it. A client that was refused with nothing else in flight is taken to await each reply. |
| `redis-large-value-*` | Unread replies dropped all plain requests, also those behind a login that still waited. | Only those before the first login go. |
| `redis-reply-to-a-write-*` | The reader was not told that requests had passed before the first AUTH. | It is told, counts one, and is in doubt until a refusal. |

**Cost.** A right AUTH that is pipelined behind an unread write is not reported, unless a refusal came before it.
Of about 5,000 random connections, most with a fault, 71 let in a refused user, against 258 before this fix and 348 before the first. Three of the 71 are new: each pipelines and has a missed or late segment. Lost successes fell from 1,710 to 1,480.

**Test.** `a_redis_request_or_value_that_is_not_read_moves_no_verdict`, and the three scripts.

**Left.** `known_issue_redis_…`. The reader cannot count what a source does not ship, so no rule at the time of a `+OK` is always right. Trusting every refused client was tried, and let in 13 more.
Left to try: hold a doubtful success until the server falls silent, and drop it at a refusal.

**The next check** found that two pipelined requests which are not read count as one, so that a right AUTH is reported as refused (`logins/redis-pipelined-read-*`). 0.4.0 gets that right, and it is open.
The fix stays: in 25,000 random connections it has 71 false logins where there were 348. It also loses more successes of clients that take turns, 440 of 2,500 against 297.

## Tried and undone: pairing replies from the end (2865f8e5)
**Cause.** Each fix so far counted from the start, where the count is unknown. But once the server has said all, its last reply is for the last request.

**The change.** In doubt, verdicts are held (`redis/doubt.rs`). A reply that no waiting request can get moves those before it back by one. What is held is reported at the close or after silence, if the count is then even.
A gap, a reply with parts, and unread requests behind one that waits now begin the doubt too. Probes and what ingress ships are the same.

3,000 connections to redis-server, a third each taking turns, pipelining, and sending batches, with nothing missed. A cluster gave the same alerts as `seine detect`.

| Connections with | 0.4.0 | Before | With it |
|---|---|---|---|
| A false login | 118 | 14 | 0 |
| A refusal of the wrong user | 206 | 18 | 20 |
| The first success lost | 402 | 478 | 391 |
| The same, among those that take turns | 61 | 101 | 72 |

Of 36,000 written connections, two thirds with a missed or late segment, 352 have a false login where 1,123 had. None of those takes turns, where 32 did.

**Cost.** A success in doubt is late by up to `flow.tcp_idle`, and so is a refusal that is held with it. About 100 of the 352 are new. In most, a write is in flight and the tap misses the last refusal, as would fool 0.4.0 too.
About 900 connections lose a success that was reported, and nine in ten of them pipeline. In all, fewer lose one than before.

Reporting a held success after one or two further turns let in refused clients that keep more requests in flight. So did ending the doubt at any refusal.

**Why it was undone.** The check of that fix had a guesser send batches of 70 passwords to a plain server, with nothing lost. His success was held and then dropped, or came only at his close, 20 s late.
The code before it and 0.4.0 name him at once, and a missed break-in is worse than what the change mended. `logins/redis-guesser-in-batches-*` now guards that.

That check also found that replies which are stamped before their commands hide the user, if a command that is not read comes first (`logins/redis-replies-stamped-early-*`). 0.4.0 has it too, and it is open.
