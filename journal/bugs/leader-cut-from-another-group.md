# A node that could not reach one group held all alerts
**Found by** the check of the record. A partition's leader was cut from the three keepers of `central`, and no alert came for the whole cut, though its followers reached everything.
So it went for a leader that had a replica of the other group, four members of five, over half of the worker nodes, the only worker node while it loaded, and the ingress of a file.

**Cause.** Only a group's own followers relayed calls. Each kind of caller then needed a rule of its own to be replaced, and each rule had gaps.

**Fix.** Any keeper relays. A caller whose probes go unanswered sends them through control's leader and through two more keepers in turn. Nobody has to be replaced.

**Tried first, and removed.** A leader that heard nothing from a group for 3 s counted as unfit for 10 s. With five replicas the lead went round among the unfit, and with a minute an outage left
nobody fit. A leader that held a replica of the other group heard that one, and stayed.

**Why the simulator missed it.** Where it judges delay, it cut only one link, or one node from all.

**Cost.** While a cut lasts, its traffic passes other machines.

**Tests.** `testing/sim/src/cuts.rs`, `delay/keeper-cut-from-another-group-*`, `record/leader-that-holds-*`, `record/idle-node-*` and `files/standby-of-a-file-*`.

**The check of this fix** found that it lost one case: where two groups' leaders are each cut from the other group, no keeper reaches both, and alerts wait while the cut lasts. The rule that was removed took 4.1 s there,
and 0.4.0 waits too.

**Second fix.** A keeper that is asked for a way tries all members, and passes the probe to one more keeper that it has not passed, at random. A call passes up to eight, and the caller keeps the
way that answers first. A hop from a follower to its leader would have mended the script, but not a node whose only keeper is cut from the whole group. The script's slowest alert now takes 1.2 s.

The simulator now cuts links at random, down to a bare tree, as long as each group keeps a member that reaches a majority. Before, half of 30 such runs were late. Now none of 90 stays late: most are prompt
within 7 s, and the slowest, a tree of nine keepers, within 13 s. Those runs showed two more faults:

- With five replicas, a preferred member that reached only its leader was handed the lead every 3 s, and lost each election. A member that hears no majority now counts as unfit, as a starved one does.
- The status named every keeper that a spare was cut from. Only a voter's word now counts against a keeper, so the spare alone is named.

**Its cost.** While a group has no leader, callers' probes make up to eight times the small messages between keepers. Only a way's first keeper may be one that holds nothing, since its map may be from before a restore.

**Its tests.** Four more in `cuts.rs`, and `record/cuts-at-two-*`.
