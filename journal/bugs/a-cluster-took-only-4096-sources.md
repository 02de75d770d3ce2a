# A cluster refused every new name after 4,096
**Found by** the check of the clients (`overload/a-cluster-takes-only-*`).

**How it showed.** Files under their default names, one a minute, filled a cluster in three days. It then refused every new file and tap for good.

**Cause.** Every node's map lists every source, so there is a limit, and one that had ended kept its place for its ledger.

**Fix.** At the limit, a new name takes the number of the file that ended first, if time has passed that. Its frames would be `late`, so its ledger protects nothing.
- The journal starts that ledger afresh, and goes on numbering its batches. Workers thus see what they see when a name is used again.
- The map keeps the former sources' counts, so the cluster's totals do not step back.
- It also keeps the last 4,096 names and their times. A stamp holds a rank among names, by which a blind spot finds a frame's source.

To remove a source and its number was rejected: every table by source would have to shrink in step, on every node. A higher limit would only put the bug off.

**Cost.** Format 5. A full cluster's map has up to twice as many names, which a worker sorts in each round. A forgotten file that is given again is refused as `late`, where it was passed over.

**Not covered.** Live taps are never forgotten, since one may return with its spool.

**Tests.** The script, and `a_full_cluster_forgets_only_ended_files_…` in `crates/control/src/state/room.rs`.

**The check of this fix** gave 26,000 files their own names, and restarted keepers then took over 20 s. Replaying control's log ranked all 4,096 sources anew for each name, with a look-up in each comparison.
They are now ranked once for a command, and that alert takes 5.8 s. `delay/forgotten-files-*` shows it, and takes too long for CI.
