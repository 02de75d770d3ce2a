# A worker node that ran in fits kept its shards
**Found by** the check of a record under faults.

**How it showed.** A node that ran for 2 ms in each second kept all shards beside idle nodes, or its last one beside working nodes. Alerts took up to 38 s, and over half of all frames were refused.

**Cause.** A slow node only got a lower weight, which needs another node at work and never takes the last shard. 6cdc6deb had dropped such a node as silent, until a later fix made it repeat its heartbeat at each late turn.

**Fix.** A node whose turns keep coming half a second late, with under a tenth of a core, leaves the pool once alerts are 2 s late. Sound nodes must have the room for all state. It returns once it runs freely.
A node that is late because it loads or saves shards uses its core, and stays. So does one that names a slow shard.

**Test.** `one_that_runs_only_in_fits_keeps_none`.
