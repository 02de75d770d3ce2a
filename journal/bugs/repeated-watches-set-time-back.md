# A new leader of control took repeated watches for fresh ones, and set time back
**Found by** the simulator, seed 3101285 on 5982db29. An ingress that had started in an outage passed over 81 spooled frames, which were in no count. Seed 3108644 had the same cause, and withheld an alert.

**Cause.** A keeper's watch carries its clock, and through an outage it is as old as that. So a new leader trusts only a watch that follows an answer of its own.
But the search for a leader can send one call by two ways, and the copy came after the answer. With a majority of such readings, the cluster's time was
8.5 s slow for 60 ms, though every clock was right. The new ingress dated its capture by that, so it seemed to cover the spool's frames. 0.4.0 took any second watch for fresh.

**Fix.** A watch counts as fresh only if it is the call after the one that this leader answered, and names that answer's mark. No message changes, and it costs nothing.

**Test.** `watches_that_reach_a_new_leader_twice_…` in the simulator, where every frame between keepers comes twice. Without the fix a quarter of its frames are lost.
The seeds seldom showed it, since a majority's copies and a new ingress must meet within a round trip.

The check of the operator's tools saw the same signs before the fix, in 3 of about 120 upgrades on a starved machine. A successor's clock began 0.6 s early, and 40 to 60 alerts were withheld. It could not force them, so that cause is not proved.
