# K42: two ways back did not work
**Found by** the check of the operator's tools: `upgrades/going-back-is-refused.py` and `restores/restored-keeper-cannot-be-started.py`.

**How it showed.** With the keepers' folders put back, the earlier release still refused to start or to forward. On one machine, `keepers restore` left a keeper that nothing
started, and the next `keepers remove` waited for it.

**Cause.** All JSON files shared one format number, so `local.json`, `cluster.json` and the forwarder's state were raised though every release reads them. `remove` took the keeper off
the roster, and `restore` only told control.

**Fix.** Those three are written as format 1. `restore` starts the keeper as `add` does.

**Cost.** An earlier release now stops at the keepers' own files, and no longer at `local.json`.

**Tests.** `releases::a_killed_cluster_of_*`, and `a_keeper_that_was_removed_runs_again_once_it_is_restored`.
