# J97: a stuttering worker node kept its shards now and then
**Found by** repeating `delay/stuttering-worker-*` beside a build: 2 of 30 runs failed.

**Cause.** By reading, two. A node that misses two turns is dropped, and got its whole share back at the next. And the 1.5 s for which a straggler is watched began only at its fourth late beat.

**Fix.** A node that stutters does not join while a member has time to spare. It is watched from its second late beat.

**Test.** `one_that_is_dropped_for_a_longer_pause_…` fails without the first part.
