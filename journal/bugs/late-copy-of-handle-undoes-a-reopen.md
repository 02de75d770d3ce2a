# A late copy of a request undid a later one
**Found by** a check of the replicated core on a link that lost half of its packets.

**How it showed.** After `incidents handle` and `incidents reopen` had both returned, the incident was handled.

**Cause.** The kernel went on sending the first copy of a request that had got through by a relay. Requests were idempotent, which does not help once another has come between. `scale`, `reshape`, `keepers remove` and a file's registration had the same flaw.

**Fix.** A client first asks how many changes the group has made, and sends that with a nonce. The group remembers the outcomes of its last 4,096 changes, answers a copy from those, and refuses a ticket that is older than all of them.

**Tests.** `a_late_copy_of_a_mark_does_not_undo_the_next`, and `a_late_copy_that_is_granted_and_a_leaders_own_clock_are_caught`.
