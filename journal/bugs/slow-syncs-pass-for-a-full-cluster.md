# Slow syncs passed for a full cluster
**Found by** a tester of [the trial](../hold-then-refuse.md), before its release, with `slow-syncs-make-an-idle-cluster-refuse.py`.

**How it showed.** With syncs of 150 to 300 ms, 8,000 new honest connections a second fell 9 to 17 s behind, and were then refused as a flood. They needed a tenth of a core.

**Cause.** A send was saved 3 to 4 s later, and the window allowed little over one second of excess. So the source measured its own window, which opened too slowly, and took that for the cluster's rate.

**Fix.** The window grows by twice the usual wait. Where that wait is over half a second, nothing is held or measured until the workers are saturated or the wait passes the window.

**Cost.** On such keepers, a flood's first seconds reach the journal whole.

**Test.** That script, and `slow_disks_cost_a_new_load_that_fits_no_frame`.
