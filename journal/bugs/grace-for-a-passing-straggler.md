# An overload of all worker nodes got a straggler's grace

**Found by** the simulator: seed 25, once control's eras had redrawn it.

**How it showed.** Two worker nodes could each take half of their traffic. The tap refused nothing for 8 s, and an alert took 19.2 s.

**Cause.** One moment in which a node was idle beside a saturated one gave the whole backlog the grace that lets control move a straggler's shards.

**Fix.** The grace outlasts the straggler only if that was seen for 1 s, since control does not relieve a shorter one. The slowest alert then takes 6.3 s.
Asking in control whether the busy node is slow, or only has more packets, changed nothing.

**Test.** Seed 25 of `every_promise_is_kept_through_every_fault`.
