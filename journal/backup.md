# Backup and restore

## The problem
The only backup was a copy of all keepers' folders, for which all had to stop. Its restore left no mark, so a restored keeper looked like an old disk, and
[many bugs](bugs/two-histories-mix.md) came of telling the two apart.

## What is saved
| Option | Verdict |
|---|---|
| Every group's log at one horizon | It would keep open flows, but is as large as the journals and checkpoints, and ties the new cluster to the old shape. |
| Alerts and the analysts' decisions, replayed | Too little. Attempts come from tallies, and incidents outlive the alerts that retention drops. |
| **Alerts, the view of incidents at the last of them, and the rules** | Chosen. Alerts are read as by any reader, and only the view is set aside. |

No alert depends on the cluster's secrets, so the backup has none and the new cluster draws its own. It is not encrypted, since a restore must need nothing but that folder.

## How it gets into the new cluster
| Option | Verdict |
|---|---|
| Write the first keepers' data folders | Across machines they must be copied, and a cluster whose copies were forgotten would start empty in silence. |
| Send it to a cluster that is already serving | A reader could see half of it, and a new alert could take a saved one's offset. |
| **Name the backup in the charter, and send it in numbered parts** | Chosen. The log holds offers and refuses readers until the last part, so an interruption costs only a second run. |

## One run
A debug build on three cores of a busy machine saved 198,180 alerts in 5.5 s, as 142 MB, while a file was ingested and the alert log's leader was killed. The restore took 20 s, and its log was the same, byte for byte.

## Wrong guesses
- A restore that was killed while it made its folder could not be run again. `up` and `init` made their folders the same way. A folder is now marked until it is whole, and is made again.
- A second request for an export waited until the first had lapsed. In the simulator a lost answer then made its own caller wait 10 s, again and again. A request now has a nonce.
- The first draft started again if retention dropped an alert before it was read. A busy log always drops its oldest, so the backup now begins later instead.

Packet time started afresh in the new cluster, [until that was given up](restore-keeps-the-time.md).

## What it does not replace
Copied folders still restore, since 0.5.0's manual describes that and the way back from an upgrade needs it. So the keepers' doubt stays, with [its limit](../docs/limits.md#keepers-and-the-forwarder).
