Some of what this leaves open has [since been fixed](../late-taps-and-leaps.md).

# An ingress that restarts in an outage loses frames if the keepers' clocks are behind packet time (open)
**Found by** the simulator, seed 3102379 on 5982db29. A file had put packet time 6 s ahead of the clocks, and the only tap's ingress was restarted in an outage that outlasted that lead.

**Cause.** Only an ingress that captured before an outage can tell a new leader how long it was. Without one, time goes on from the clocks, so the new captures are dated
over frames that are already sent or spooled, and that much of them is passed over. It is the same if the clocks are set back in the outage. The interface's
counter then counts them as `missed`, unless the ingress stops before its time has passed the spool's end, as it did in the seed.

**Test.** `known_issue_keepers_that_return_with_slow_clocks_…`.

**Tried.** Telling such an ingress the stored lead, also once the clocks have passed packet time, mended the seed. But where the outage had put the clocks right,
it threw time 29 minutes ahead, so it was undone. `clocks_that_are_put_right_in_an_outage_…` now guards against that. Control alone cannot tell the two cases apart.

**Not tried.** Within one boot, the new ingress could be a witness by the dates in its spool. It would have to list the spool before it takes a time, and a stale spool must not move the cluster's.
