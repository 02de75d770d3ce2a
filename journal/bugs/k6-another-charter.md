# K6: a keeper with another charter split control's state

**Found by** the check of the operator's tools: `access/keeper-granted-by-new-authority-splits-state.py`.

**How it showed.** `seine init` in a new folder was the only way to a new authority, and a keeper that was granted from there had that folder's
charter. Once it led control, nodes took another hashing secret and other rules. 105 of 278 alerts were missing under "Keeping up."

**Cause.** Each replica of control built its first state from its own charter, and replayed the log on top. Nothing compared the charters.

**Fix.** The log now says what the state is. The entry that begins its first [era](k7-logs-that-step-back.md) holds the leader's snapshot, and every replica
takes that. A keeper that has only a charter takes the map of the cluster that it finds, and opens its replicas again for that shape.
Frames between replicas name the cluster, by a hash of its secret, and control turns away a keeper whose saved map is another cluster's.
The documented change of authority now replaces only `authority.pem`.

- Comparing the charters' ids was the first plan. It would have stopped clusters that changed their authority under 0.4.0, whose keepers hold
  two charters and, after a snapshot of control, one sound state.
- In a cluster that 0.4.0 has split, the first leader after the upgrade decides. Founders stand first in that election, since their charter is the original.
  If none of them has the longest log, the cluster goes on with the later keeper's rules, as it did whenever that one led.

**Cost.** One snapshot in control's log, once. The map has a new field in format 5.

**Tests.** `identity::after_a_change_of_authority_a_keeper_with_another_charter_takes_the_clusters_own` follows the manual on real processes. The simulator gave
every keeper the same charter, and now half of those that join have another.
