# Later finds that are open
Three new checks of 0.4.0 found these: of a record against every promise (record), of the clients (clients), and of the operator's tools (tools). Each
repeated on real processes, and its control held. No fix was tried yet. Faults that the checks of a fix found are in that fix's file.

| Script in `testing/bugs` | Found by | Cause |
|---|---|---|
| `live/patterns-cost-*`, `*/rule-change-stalls-*`, `record/rule-change-*` | record, clients | Only `Program` is cached. Each pattern's automaton is built anew in control's `apply`, in every lane of every tap, and in the worker's turn. |
| `record/keeper-cut-*` | record | A leader hands over for a slow disk, but not when its own calls to the next group go unanswered. |
| `record/only-working-*` | record | A node is stuck only if another node with shards is further. It is never compared with the horizon. |
| `record/keepers-wait-misses-*` | record | Followers never talk, so nobody knows of a cut between them. |
| `live/any-misses-*` | clients | `any` is up if any link is, and `lo` always is. |
| `live/any-never-*` | clients | Loopback's GRO flag turns the audit off. |
| `live/any-dies-*` | clients | The first reading of the counters passes on the error of a link that has gone. |
| `live/any-restart-*`, `live/standby-loses-*` | clients | A series is a hash of the interfaces' indexes, so the same port passes for another mirror. |
| `clients/erspan-*` | clients | The ERSPAN header is skipped, with its VLAN. |
| `operator/tight-disks-*` | tools | Full disks take the branch of a spent credit, which does not wait. |
| `operator/stopping-*` | tools | The last shard that a node loaded is reported as slow, and its moves are dropped. |
| `operator/upgrade-kills-*` | tools | `seine upgrade` checks only the layouts before it stops the nodes. |
| `operator/unset-*` | tools | The config's `set` is added again after `--unset`. |

## Leads that nobody has shown
- Ingress may ignore `flow.*` settings, since `Needs::extend` drops the limits.
- After one missing segment in an FTP session, `detect` gave no `login_failed`, even for a whole login behind the hole.
- Two sources with 4M runs of refusals each should write a receipt that `--receipt` refuses as too large.
- A torn last block that reads as an error is not mended from its copy.
- `presume-lost` probably cannot end a wait for one bad sector and one dead keeper.
- `seine restart` beside `keepers remove` revived removed keepers, and hung once.
- Granting from the old authority again makes the old storage key the newest.
- The ingress's unit gives `--spool-dir` itself, so the advice for `spool_failing` cannot be followed there.

## Seeds
A seed replays only on its own commit. On 82da39a, 2 of 1,500 fresh ones failed, both with a starved keeper: 100265 was 19 s late, and 100603 shed. Seed 135
shed in the same way on a build between 2bdcdf7 and f93dbd3. That fault can return to the fixed seeds with any change that redraws them.
