# K1: a group that was placed back on its founders was founded afresh
**Found by** the check of the core and the check of the operator's tools, each on its own.

**It showed** as an empty alert log under "Keeping up.", after the log's three keepers had been away for 68 s in a grown cluster, or its one
keeper had been frozen for 3 s during `keepers remove`.

**Cause.** An empty disk named the founders as the voters. Control placed a group with no quorum on spares, one after another. Once those were
the founders, they answered each other, elected a leader with an empty log and reported the move as done, and the real copies were deleted.
The simulator never had more than two spares or fewer than three replicas, and no outage over 7 s. The replica's own simulation never deleted a copy.

**Fix.** Control records in the map how far each group has come (`Placement::reached`: term, committed position and members), when it first
runs and before each move is declared done.

- Every replica starts from that record, as if a peer had told it. So it waits for the recorded voters, and backs no log that ends earlier.
- A keeper deletes a copy only if the record holds a change of members that leaves it out. A second founding has no such entry. A map that
  forgets a recorded change is refused.
- Only a group that has a leader is placed anew.
- A map of 0.4.0 has no record until the group has once had its wanted members. Until then a replica of a group that has ever been placed anew
  backs no empty log, and waits for every keeper that may hold it.

The first idea was only that a later replica starts with no voters. That is too little: a founder that has been sent the start of the log, and
then restarts, finds the founders named there. The model in `rejoin/model/moved.rs` shows the loss.

A cluster in which 0.4.0 has already founded a group twice is not mended. Copies that it had not yet deleted are left on their disks.

**Near it**, three leads proved true:

- `presume-lost` counted empty spares toward a majority. It now counts the newest known voters.
- A term that came again after a failed handover reused its call numbers, so a late answer could be taken for another call's. They now follow from the time.
- A rebuild onto a full disk never ended, and used up the slots of other rebuilds; the second check of the core showed it on real processes. A keeper that
  cannot write is now not chosen, and is replaced if it is not yet a voter. So is one that the group's leader has never heard after 4.8 s, which the second check of the
  operator's tools showed with a closed port. The status names it.

**Cost.** One field in the map and one command (format 5), and one more version of the map for each group at the founding. A group that has lost
all its disks stays without a leader, where its founders used to start it empty.

**Tests.** In the replica: `founders_with_none_or_only_the_start_of_the_log_wait_for_those_who_have_it`,
`survives_moves_after_which_the_old_copies_are_deleted` and the model, each of which also requires the loss without the record. In the simulator: `run::growth::tests`,
and four seeds in a hundred that grow. For the leads: `keepers_that_a_group_is_only_moving_to_make_no_majority`,
`a_term_that_comes_again_after_a_failed_handover_numbers_its_calls_anew` and the two `a_rebuild_onto_*`. The scripts
`rack-outage-*`, `group-moved-*`, `outage-of-three-*` and `group-returns-*` hold. A cluster that 0.4.0 had grown, and one that it had left in the
middle of a move during the outage, were upgraded with the log's keepers away, and lost nothing.

**The check of this fix** found two faults: [an upgrade waited for a dead spare](upgrade-waits-for-a-spare.md), and [a spare that was cut off held its rebuild](rebuild-sticks-to-a-cut-spare.md).
