# A worker node that stutters kept its shards
**Shown by** `live/stuttering-worker-keeps-its-shards.py`: one of two nodes runs for 2 ms in every 0.6 s, and alerts stay late beside the idle one.

**Cause.** Only time in rounds counted as busy. A node that is stopped between its rounds looked idle, so control never took it for a straggler.

**Fix.** A node asks for a turn every 100 ms. If four more of those come 40 ms late than on time, and not after a round, it is starved and says that it has no time to spare. One pause makes only one late.

**Cost.** Up to ten more wake-ups a second on each node. It gives up shards in steps, as any straggler does. **Test.** `a_worker_node_that_stutters_gives_up_shards` in `testing/sim/src/shedding.rs`.
