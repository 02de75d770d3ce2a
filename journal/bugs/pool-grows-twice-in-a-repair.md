# A pool that grew in two steps drew a repair out
**Found by** sweeping `the_pool_grows_for_a_repair`: 4 of 30 variants were no nearer after 27 s.

**Cause.** The pool went from 2 workers to 5, and 8 s later to 8. Each shard that moves replays the wait for the scout, and the delay stood still after each step.

**Fix.** A backlog in a wait counts for both runs, so the first step is twice as large.

**Two more causes.** One variant in 30 still gained nothing. A new node's first round covered its whole backlog, 23 s of it, and reported nothing for 6 s. And a burst in the measured
costs left one node with two of the 8 shards, beside idle ones.

**Their fix.** A first round covers 0.3 s, unless its shards are new. A node that balance leaves idle takes a shard from the most loaded one that has several.
All 30 variants are then at most 15 s behind where the test allows 19.

**Failed attempt.** Taking the longest stride for a sign of the first round stalled a node whose rounds are slow whatever they cover, since its stride grows to that again.

**Tests.** `the_pool_grows_for_a_repair`, `a_new_node_takes_a_backlog_…` and `no_node_is_left_idle_…`.
