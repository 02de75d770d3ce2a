# One test's cluster could take the port of another's stopped node
- **Found by** reading the tests for races. With a neighbour that takes each port which is free and not reserved, the tests of 0.5.0's samples and `every_node_reports_…` failed each time.
- **Cause.** Clusters draw their ports from 22,000 on 127.0.0.1, and the tests start up to ten clusters a second. Only `Lab::up` reserved the ports of its nodes, and only of the first ones.
  Those of the drills, of added keepers and of 0.5.0's samples were free for others whenever their nodes were not running.
- **Fix.** Each test and each drill has a network namespace of its own. Without root they share the loopback, as before.
- **Test.** With the same neighbour, those tests pass.
