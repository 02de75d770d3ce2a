# Two histories of one cluster mixed their logs
**Found by** the checks of the fixes for [J7](j7-torn-sectors-and-empty-founders.md) and [K7](k7-logs-that-step-back.md):
`restores/second-cluster-spoils-the-first.py` and `restores/later-keeper-spoils-a-restore.py`.

**How it showed.** Empty founders founded a second cluster, or a keeper that had joined after a copy came back to the restored one. Saved alerts on intact
disks were overwritten, or groups stopped with "the leader contradicts committed entry".

**Cause.** Both sides have the same charter, names, terms and indexes. Gossip took a map of another log if it had more moves, and control's news replaced any map.
The simulator restored all keepers or none, and its second cluster shared no keeper with the first.

**Fix.** Control's eras already tell two logs apart, and every keeper saves them in its map. So they are the history's identity, and nothing new is stored.

- A keeper takes only a map that follows from its own. Raft frames and keepers' calls carry the sender's era, and count only in that history.
- Gossip finds keepers of another history, and the status names them as `keeper_foreign`. They do not exit, since either side may be the one to keep.
- A map of an earlier release is of era 0, up to its version. That is enough to tell it from any later founding or restore.
- A second cluster that has never had a source still dissolves into a running first one. Without that, `such_a_second_cluster_costs_the_first_nothing` failed.

A mark of the founding in each log would not have changed at a restore. Letting the older founding win was rejected: it hides the newer one's saved alerts, and
one forgotten keeper would end a cluster that was started over on purpose. So the first script's last demand, that the first cluster's alerts are shown while the
second runs, cannot be met.

**Cost.** About 24 bytes a Raft frame. A keeper whose peers have all been replaced waits 10 s longer, or for an operator if it is no longer needed. One that has missed over 256 eras must be emptied.

**The check of this fix** found two faults that it had brought. An empty keeper believed any sender, and so joined a lone foreign one; it now doubts a newcomer as others do, and founds nothing
meanwhile (`restores/empty-keeper-*`). And the tools took the first history that answered, and advised moving the good keepers' data away; they now take the one that runs, or else that most
keepers have, and advise no side (`restores/outage-calls-*`, `restores/keepers-wait-hangs-across-*`).

**That check also showed** that a later keeper still undid or wrecked a restore if the copy knew its name, if it had control's quorum, or if it was alone with a restored keeper for 10 s
(`restores/returned-*`, `restores/later-keepers-*`, `restores/local-restore-is-*`). A copy cannot be told from an old disk by itself, but a restore takes back every keeper that held data in it.
So until it has heard control, a keeper with data now takes maps and frames only from those, and calls only those. `seine up` starts a removed keeper that such a one waits for.

- If all of them are gone, an old disk must still catch up unaided. So after 10 s in which none of them has spoken, it takes a map that needs it, and in which
  they are a minority of every group. That history is whole even if they were all restored.
- Otherwise it keeps its data, is named, and waits for them or for `presume-lost`.
- Telling a copy by its inode was rejected: a snapshot of a disk keeps it, and a single old disk is a copy too.

A keeper whose `map` was damaged took its logs into any history. The map now has a second copy, which costs no sync.

The check of that fix found three faults in it. Only control's members counted as restored, so a copy of five keepers was still mixed (`restores/later-keepers-mix-a-restore-of-five.py`,
`later_keepers_that_have_only_controls_quorum_leave_a_larger_copy_alone`). A keeper in doubt was reported as of another founding, and now names whom it waits for (`restores/old-disk-*`,
`restores/doubt-leaves-*`). And `presume-lost` did not return if it left out one of those, and now refuses.

**What is left.** Where later keepers have a majority of every group, a restored keeper that is alone with them for 10 s is an old disk to them, and then vouches for them. The restore is undone,
and nothing is mixed. So it is if a keeper whose copy is missing starts empty beside them. `seine up` runs the later history if no restored keeper is on its roster.
`known_issue_later_keepers_with_a_majority_of_every_group_undo_a_restore` shows it. For its first 20 s that keeper has the files and hears the frames of `an_old_disk_whose_peers_have_all_been_replaced_catches_up_by_itself`,
so any rule fails one of the two. Only a command that marks a restore could tell them apart.

**Tests.** In the simulator: `a_second_cluster_on_keepers_that_the_first_still_needs_is_kept_apart_from_it`, `a_keeper_that_joined_after_the_copy_is_kept_apart_from_the_restored_cluster`
and `two_histories_that_both_run_keep_their_data_and_name_each_other`. Also `a_keeper_of_a_lost_history_is_not_counted_though_its_map_is_later`.
For the later fix: `later_keepers_that_have_a_quorum_and_start_first_leave_the_copies_alone`, `a_restored_keeper_that_is_long_alone_with_a_later_one_keeps_its_map`,
`a_damaged_map_is_read_from_its_copy`, and `an_old_disk_whose_peers_have_all_been_replaced_catches_up_by_itself` against a stricter rule.
