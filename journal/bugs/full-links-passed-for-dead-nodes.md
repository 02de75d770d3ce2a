# Full links passed for dead nodes
**Found** in the record of a day at full size.

**How it showed.** As the repair of a cut began, two of twelve worker nodes lost all their shards, and joined again at once. The replay held the repair up for about 4 s, and shards moved back for over 20 s.
Both nodes were sound: they used 3 cores of 8, and received 164 and 210 MB/s, which is all that those links can.

**The cause** is inferred from that, and the simulator repeats it. A node's heartbeat is its next watch, which it sends once the last is answered. That answer shares a connection with the slices of its keeper's journals, and the link with all other keepers.
A node with a backlog asks for seconds' worth of those. So it was silent for 1.5 s only because it had not been answered.

**The fix.** A node that is over a second behind, or runs a scout, repeats its heartbeat every 0.7 s while its watch is open. It stops after 4 s, so a node that truly hears nothing is dropped 3.5 s later than before, in a backlog only.

**Test.** `a_node_that_hears_nothing_for_seconds_keeps_its_shards_only_amid_a_backlog`, in the simulator. It requires that a node with no backlog is still dropped.
