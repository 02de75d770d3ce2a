# Sound nodes passed for slow
**Found** in the record of a slice of the day on ten machines, with two worker nodes at work.

**How it showed.** At second 126, in the flood, control took one node for slow. It was still down to 119 shards of 1,024 at second 207. At second 215, while a tap was cut off, the other was taken for slow too.
Shards then moved all through the wait. After the next fault one node had 768.

**The causes.**
1. The flood's bands took 2.6 of the 5 cores on each node, so the shards of one fell behind for 1.5 s. Bands excused a node only if they took half as much again as the others' did, and a flood heats all of them.
2. A node that runs a scout is busy while its exact run stands. Its pace of 0 called for the steepest cut.

**The fix.** Bands also excuse a node once they take a third of its capacity. A node that stands at a horizon which has not moved is not judged.

**Tests.** `bands_that_take_a_third_of_a_machine_are_hot_though_all_others_are_too` and `a_busy_node_loses_nothing_while_time_stands`, in `control`.
