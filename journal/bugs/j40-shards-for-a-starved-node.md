# J40: a balance gave shards to a starved node
**Found by** the simulator: `no_frame_is_refused_for_one_starved_worker_node_of_several` failed after other changes had redrawn its runs. The seed that J40 records was not run again.

**How it showed.** A starved node went from 4 shards of 13 to 11, and a tap shed frames.

**Cause.** One of its shards passed for hot, so its weight stayed. The balance then went by packets alone, and filled the node up.

**Fix.** A balance for strain gives a saturated node nothing. A hot shard spares a node's weight only if the node has more than its share of the load. Pulls also no longer count their lists against the node's limit, which is for slices.

**What was not enough.** With all three, that test still lost 39 frames, at a delay of 3.2 s. It passes since the change that waits for a tap that is away. A starved node still costs over 3 s before its shards move.

**Cost.** A node that is saturated by strain takes part in no swap. **Test.** `a_starved_node_gets_no_shards_in_return_for_a_hot_one` in `testing/sim/src/recovery.rs`, which fails without the first change. The other two have no test of their own.
