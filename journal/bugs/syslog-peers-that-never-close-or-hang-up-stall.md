# A syslog peer that never closed, or hung up after a few messages, got no later alerts

**Found by** a second reading of the limits.

**How it showed.** A reader that never closes had not got a new alert after a minute. One that hangs up after 20 messages got the same 20 for ever.

**Cause.** The forwarder waited for a close for as long as the slowest reader could take, though so late a close confirms nothing. And only a reset made its batches smaller.

**Fix.** After 5 s it opens the next connection, and only watches the ended one. That next one carries the repeats and all later alerts, and is not ended before the first has closed or timed out.
A hang-up makes batches smaller, if the peer keeps an empty connection for as long.

**Failed attempts.** At first only a hang-up within a second counted, which left slow peers stalled. And a peer with one session dropped the overlapping connection, which shrank its batches for good,
as three resets did for any peer that never confirms. Such a drop no longer counts, and a peer that takes all without confirming gets the whole room back. Three scripts in `clients` show these.

**Not built.** Going on after unconfirmed alerts, with no repeat. A server that returns behind a proxy would then see later alerts first, and the log's order is promised.
So a peer that never confirms gets nothing beyond 64 MiB of repeats, and one that ends each connection within 10 s only what it can read in one.

**Tests.** `one_that_never_closes_gets_later_alerts_…` and `one_that_hangs_up_after_a_few_messages_…`. `known_issue_a_receiver_that_never_closes_…` shows the rest.
