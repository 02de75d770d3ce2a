# Later finds that are open
Checks of a record against every promise (record), of the clients (clients), of the operator's tools (tools) and of single fixes found these. Each repeated on real
processes, and its control held. No fix was tried yet. Other faults that the checks of a fix found are in that fix's file.

| Script in `testing/bugs` | Found by | Cause |
|---|---|---|
| `clients/a-cluster-takes-only-*` | clients | Every node's map lists every source, so there is a limit, and one that has ended keeps its place for its ledger. The error says to use a name again. |
| `record/keepers-wait-misses-*` | record | Followers never talk, so nobody knows of a cut between them. |
| `record/idle-node-*` | the check of K35 | A lone node is held against the horizon only once it has loaded, since a large load shows no progress. |
| `record/standby-of-a-file-*` | the check of K16 | Only live taps ask their journal whether they reach it. |
| `live/any-misses-*` | clients | `any` is up if any link is, and `lo` always is. |
| `live/any-restart-*`, `live/standby-loses-*` | clients | A series is a hash of the interfaces' indexes, so the same port passes for another mirror. The mark would need a name for the port. |
| `live/old-process-*` | the check of reloads | A successor that exits with 1 for a seal looks like one that failed, so the old process captures again. |
| `clients/overlap-after-seal-*` | the check of K24 | After a seal only the last frame's exact digest is left to look for. |
| `clients/receipt-of-overlapping-*` | the check of K27 | Numbering starts at the first frame with the file's digest, even within an earlier file. |
| `clients/receipt-of-sorted-*` | the check of K27 | Frames that were read again are listed as refused, and the reference has only one copy of them. |
| `clients/user-with-*` | the check of K28 | `\xnn` is now a byte in a setting, also in a Windows name. That fix brought it. |
| `operator/restart-after-*` | the check of replicas | The old format of the map is the only sign of a move from before the upgrade, and the first start replaces it. |
| `core/bad-first-*` | the check of replicas | A log file with no header gives no former end to compare with. |
| `field/two-missed-*` | the check of gaps | By reading, a command behind a hole is queued after the reply's gap was passed, so replies pair one off. Reading on behind holes brought it; 0.4.0 gave no login there. |
| `field/snmp-burst-behind-one-*`, `field/domain-flood-in-*` | the check of the rules | A verdict is put off until answers can have come, and rules have no timer to take it up again. The fixes for [pollers](k32-snmp-poller.md) and [answered names](k32-answered-names.md) brought them, and stay, since false alerts were worse. |
| `field/domain-flood-counts-*` | the check of the rules | Once nothing is owed, later answers no longer lower the names that wait. 0.4.0 names it too. |
| `field/ldap-pool-*` | the check of the rules | [A typo is taken back only on its own connection](typos-of-other-connections.md), which undid K32's fix for pools. |
| `field/sip-guesser-*` | the check of the rules | `challenge_met` is raised at the request, before its answer shows it to be bad. |
| `field/receipt-of-*` | the check of the rules | Tables now outlive a change of window, and scores fade exactly, also in the replay of an older receipt. |
| `live/quiet-tap-with-*` | the check of J23 | One sample stands for up to 1,021 frames, and is weighed against those of the last 30 s. That fix brought it. |
| `rules/fragmented-*` | the check of J23 | In a first fragment the inner length exceeds the rest, so it does not pass for a tunnel. |
| `operator/stopping-*` | tools | The last shard that a node loaded is reported as slow, and its moves are dropped. |

## Leads that nobody has shown
- Two sources with 4M runs of refusals each should write a receipt that `--receipt` refuses as too large.
- A torn last block that reads as an error is not mended from its copy.
- `seine restart` beside `keepers remove` revived removed keepers, and hung once.
- Granting from the old authority again makes the old storage key the newest. After a change of authority or key, earlier copies of the data cannot be opened, and the manual does not say so.
- The ingress's unit gives `--spool-dir` itself, so the advice for `spool_failing` cannot be followed there.
- Three `keepers add` at once chose one name. Two `seine up` at once both exited with 1.
- A foreign keeper whose `map` file is damaged joins with its old logs.
- With one link down, the old process outlives a reload until the link returns.
- The VLAN field of ERSPAN III is still no zone.
- Across an upgrade from 0.4.0, 19 of 5,000 connections that each had a missed segment lost a login.
- `flows_agree_with_the_model_whole_and_sharded` fails on seed 7267, beyond the 2,000 that CI runs, in the mark `repeated`.

## Seeds
A seed replays only on its own commit. On 7d02bea none of 4,000 fresh ones failed.
