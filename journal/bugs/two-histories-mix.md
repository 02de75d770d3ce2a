# Two histories of one cluster mixed their logs
**Found by** the checks of the fixes for [J7](j7-torn-sectors-and-empty-founders.md) and [K7](k7-logs-that-step-back.md):
`operator/second-cluster-spoils-the-first.py` and `operator/later-keeper-spoils-a-restore.py`.

**How it showed.** Empty founders founded a second cluster, or a keeper that had joined after a copy came back to the restored one. Saved alerts on intact
disks were overwritten, or groups stopped with "the leader contradicts committed entry".

**Cause.** Both sides have the same charter, names, terms and indexes. Gossip took a map of another log if it had more moves, and control's news replaced any map.
The simulator restored all keepers or none, and its second cluster shared no keeper with the first.

**Fix.** Control's eras already tell two logs apart, and every keeper saves them in its map. So they are the history's identity, and nothing new is stored.

- A keeper takes only a map that follows from its own. Raft frames and keepers' calls carry the sender's era, and count only in that history.
- Gossip finds keepers of another history, and the status names them as `keeper_foreign`. They do not exit, since either side may be the one to keep.
- A map of an earlier release is of era 0, up to its version. That is enough to tell it from any later founding or restore.
- A later keeper that starts beside restored ones has a map that does follow from theirs. They believe it only after 10 s without control, or if it hears control.
- A second cluster that has never had a source still dissolves into a running first one. Without that, `such_a_second_cluster_costs_the_first_nothing` failed.

A mark of the founding in each log would not have changed at a restore. Letting the older founding win was rejected: it hides the newer one's saved alerts, and
one forgotten keeper would end a cluster that was started over on purpose. So the first script's last demand, that the first cluster's alerts are shown while the
second runs, cannot be met.

**Cost.** About 24 bytes a Raft frame. A keeper whose map knows none of the keepers with a newer one waits 10 s longer in an outage. One that has missed over 256 eras must be emptied.

**The check of this fix** found two faults that it had brought. An empty keeper believed any sender, and so joined a lone foreign one; it now doubts a newcomer as others do, and founds nothing
meanwhile (`operator/empty-keeper-*`). And the tools took the first history that answered, and advised moving the good keepers' data away; they now take the one that runs, or else that most
keepers have, and advise no side (`operator/outage-calls-*`, `operator/keepers-wait-hangs-across-*`).

**What is left.** A copy cannot be told from an old disk. So a later keeper that keeps its data and starts with the restored ones still undoes or spoils the restore if it has a name that the copy
knows, or has control's quorum (`operator/returned-*`, `operator/later-keepers-*`, `operator/local-restore-is-*`). The manual says again to empty such keepers first. Only a restore that marks the
copies would mend that. A later keeper that runs for over 10 s beside restored keepers with no quorum still makes them pass for old disks, which is all that they are to it
(`known_issue_a_restored_keeper_that_is_long_alone_with_a_later_one_takes_its_map`).
A foreign keeper whose `map` file is lost as well joins with its logs, by reading.

**Tests.** In the simulator: `a_second_cluster_on_keepers_that_the_first_still_needs_is_kept_apart_from_it`, `a_keeper_that_joined_after_the_copy_is_kept_apart_from_the_restored_cluster`
and `two_histories_that_both_run_keep_their_data_and_name_each_other`. Also `a_keeper_of_a_lost_history_is_not_counted_though_its_map_is_later`.
