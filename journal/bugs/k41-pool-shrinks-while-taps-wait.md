# K41, first half: a pool with a range shrank while its taps were cut off
**Found by** the check of the record: 12 workers became 1 during a cut of 25 s, and the whole spool then came to that one.

**Cause.** The pool did not shrink while the store lagged behind the horizon. But a tap that is away stops the horizon, so there was no lag and no traffic.

**Fix.** It does not shrink while an open tap is unheard, or has frames that have waited in its spool for a second.

**Cost.** A dead tap keeps the pool at its size until it is sealed.

**Tests.** `a_pool_does_not_shrink_while_its_traffic_waits_in_a_spool`, and `testing/bugs/record/pool-shrinks-while-the-taps-are-cut-off.py`.
