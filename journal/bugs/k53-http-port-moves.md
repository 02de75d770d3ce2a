# K53: a node came back on another HTTP port, and CI failed by chance
**Found by** running CI on unchanged 0.4.0, which failed in one of two runs.

**Cause.** A local cluster's node took its first HTTP port from the kernel, so from the range of outgoing ports. While the node was down,
any connection could take it. A user's console address moved in the same way.

**Fix.** HTTP ports are picked as the keepers' ports are, below that range. That gives more picks which could meet the port of another
test's stopped node, so the tests' fixture reserves its cluster's ports for as long as the test runs.

**Cost.** None. A cluster of 0.4.0 keeps the ports that it has.

**Test.** `operations::folders::no_outgoing_connection_can_take_the_port_of_a_stopped_node`, which fails on 0.4.0.
