# Where the time goes
## The question for real machines
Written before any were borrowed. One machine can make and take a tenth of [the day](../testing/day/README.md) at most, and has no links or disks of its own for each node.
At the full 62 Mpps, is an alert's delay work, waiting or a tail, in each phase? That decides what to speed up.

The least cluster that has carried this load is that of [the fourth run](worst-day.md): 73 machines with 392 cores. A day of 600 s has every phase at full size, for half the cost.
