# A worker node that stutters kept its shards
**Shown by** `delay/stuttering-worker-keeps-its-shards.py`: one of two nodes runs for 2 ms in every 0.6 s, and alerts stay late beside the idle one.

**Cause.** Only time in rounds counted as busy. A node that is stopped between its rounds looked idle, so control never took it for a straggler.

**Fix.** A node asks for a turn every 100 ms. If four more of those come 40 ms late than on time, and not after a round, it is starved and says that it has no time to spare. One pause makes only one late.

**Cost.** Up to ten more wake-ups a second on each node. It gives up shards in steps, as any straggler does. **Test.** `a_worker_node_that_stutters_gives_up_shards` in `testing/sim/src/shedding.rs`.

## It was found late, or not at all
The script failed in about a quarter of its runs on a busy machine. Such a node spends its few moments in a round, so most stops fell within one.

| Change | Runs that failed | First move |
|---|---|---|
| As it was | 8 of 26 | |
| A late beat after a round counts neither way, where it had counted as prompt | 5 of 16 | 2.9 to over 9 s |
| Control also blames no hot or slow shard for a starved node | 2 of 16 | 4.1 to 9.0 s |
| A late round that took under a tenth of a core counts as a late beat | 0 of 24 | 3.0 to 6.0 s |

The simulator has no processor clock, so only the script shows the last two. `a_stop_amid_work_does_not_pass_for_a_prompt_beat` shows the first.
