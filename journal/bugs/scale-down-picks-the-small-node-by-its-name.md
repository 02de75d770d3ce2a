# A pool shrank onto its smallest node
**Found by** a check of the real cluster. With one node of 256 MiB and three of 32 GiB, `seine scale 2` put all state on the small one, and 44,829 frames were refused.

**Cause.** Workers were given out by the nodes' names alone.

**Fix.** Nodes are ordered first by how often their room is half of the largest. A small node that already works keeps its workers when a larger one joins a pool of fixed size.

**Test.** `a_pool_shrinks_onto_its_larger_nodes_…`, which fails without the fix.
