# A worker node that stopped just after it had joined kept a shard
**Found by** the check of the tools. It kept one shard under `"settled":true`, until it gave up after 30 s.

**Cause.** A balance leaves a slow shard where it is, and a shard that is loading counts as slow. A node names it for up to half a second more, and control believed that even after the shard had moved on to another node.

**Fix.** Only the committed owner's word counts.

**Tests.** `a_node_that_stops_just_after_it_has_joined_hands_over_every_shard` in `testing/sim/src/recovery.rs`, and `operator/stopping-worker-*`.
