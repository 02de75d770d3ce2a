# J4: a worker node that spun in one shard was never replaced
**Found by** reading: [large and slow shards](../large-and-slow-shards.md) named it as the watchdog's price.

**How it showed.** The status said `shard_slow`, and all alerts waited until an operator stopped the node.

**Cause.** The watchdog sent the node's heartbeats for ever, and control exempts a node with a slow shard from quarantine. The simulator's slow shard always followed to the next node, so replacing looked useless there.

**Fix.** A node sends its load only between turns, so one that has named a slow shard and sent no load for 8 s spins. Control keeps it out until its turn ends, and notes the horizon for that shard. An owner that spins in the shard before it has
passed that horizon stays, and the shard is named. A new leader learns both from the heartbeats of the node that is out, so nothing is stored and no message changes.
The node's own time is no key for "the same spin", since a replay cuts its rounds elsewhere.

**Cost.** An election within the 8 s starts them again. A shard that takes over 8 s on any node costs one needless replay. A pool with no other node has nobody to take over, so there the node is still only named. A spin that the packets cause needs a mended build.

**Tests.** In `testing/sim/src/recovery.rs`: `a_node_that_spins_is_replaced_and_stays_out_through_an_election` and `a_shard_that_spins_anywhere_moves_once_and_is_named_even_through_an_election`.
