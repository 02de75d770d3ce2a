# K35: a worker node that was cut from some keepers held all alerts
**Found by** the checks of the record, with six keepers.

| How it showed | Cause | Fix |
|---|---|---|
| A node that could not reach one partition stopped all alerts for the 45 s of the cut. | It was judged by how far it had run, and it runs on until 64 MiB are unsent. | It is judged by how far its reports are committed. |
| The only node with shards kept them beside idle ones. | It was compared only with other nodes at work. | With none, it is held against the horizon, if an idle node could take over. |
| A node in quarantine got no shards when it was the last. | Nothing ended a quarantine early. | An empty pool does. |
| Two of four nodes that were cut took turns in quarantine. | Only a fifth of the pool could be out, in case the fault followed the shards. | Half of it can. A cut is now [bridged by relays](leader-cut-from-another-group.md), for any number of nodes. |

Nodes that wait for a stalled partition stand a round apart. So one is stuck only while the furthest moves, or has reached the horizon.

**Cost.** Where one node works beside idle ones, a stall of 4 s in the keepers can move its shards once in 30 s.

**Tests.** `record/worker-cut-*`, `record/only-working-*`, `record/quarantine-*`, `record/two-workers-*` and `replaying_loading_and_standing_together_are_not_stuck`. The simulator cuts nodes from single keepers only in
storms, where it judges no delay.
