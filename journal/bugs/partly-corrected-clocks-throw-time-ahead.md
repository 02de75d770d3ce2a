# Clocks that are partly put right throw time ahead
**Found by** the script `waits/partly-corrected-clocks-throw-time-ahead.py`. Alerts were dated 3,398 s in the future.

**Cause.** With only a new ingress as a witness, control took all that the clocks had gained in an outage for time that had passed.

**Fix.** While the clocks are still behind, such an ingress moves time on by its own age at most.

**Test.** `slow_clocks_are_partly_put_right_in_an_outage_in_which_the_only_ingress_restarts`
