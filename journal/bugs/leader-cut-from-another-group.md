# A node that could not reach one group held all alerts
**Found by** the check of the record. A partition's leader was cut from the three keepers of `central`, and no alert came for the whole cut, though its followers reached everything.
So it went for a leader that had a replica of the other group, four members of five, over half of the worker nodes, the only worker node while it loaded, and the ingress of a file.

**Cause.** Only a group's own followers relayed calls. Each kind of caller then needed a rule of its own to be replaced, and each rule had gaps.

**Fix.** Any keeper relays. A caller whose probes go unanswered sends them through control's leader and through two more keepers in turn. Nobody has to be replaced.

**Tried first, and removed.** A leader that heard nothing from a group for 3 s counted as unfit for 10 s. With five replicas the lead went round among the unfit, and with a minute an outage left
nobody fit. A leader that held a replica of the other group heard that one, and stayed.

**Why the simulator missed it.** Where it judges delay, it cut only one link, or one node from all.

**Cost.** While a cut lasts, its traffic passes a third machine. A call passes only one other keeper, so some keeper must reach both the caller and the leader.

**Tests.** `testing/sim/src/cuts.rs`, `record/keeper-cut-from-another-group-*`, `record/leader-that-holds-*`, `record/idle-node-*` and `record/standby-of-a-file-*`.

**The check of this fix** found that it lost one case: where two groups' leaders are each cut from the other group, no keeper reaches both, and alerts wait while the cut lasts. The rule that was removed took 4.1 s there,
and 0.4.0 waits too. The fix stays, since the single cuts that it mends are likelier. A second hop, from a follower to its leader, is left to try. `record/cuts-at-two-*` is expected to fail.
