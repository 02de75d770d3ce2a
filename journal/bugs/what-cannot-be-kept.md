# Losses that no design here can prevent (J3 to J7, J13)
**Found by** reading the limits that the docs admit. Each argument is for somebody else to refute.

| Row | Argument | What could be done |
|---|---|---|
| J3: most of a group's disks are old or damaged | An entry is confirmed once two of three disks have it. If those two lose it, its bytes exist nowhere. To wait for all three would stop the cluster at every single fault, which is promised not to happen. If whole disks go back, the files are bit for bit those of a cluster that stopped at that time, so no keeper can even tell. | Where only the alert log goes back, control still knows its length. That is now named: see below. Otherwise only clients can tell, and running ones and marks do. |
| J4: most storage keys are lost | Data that opens without its key is not encrypted. | A granted key is derived from the authority, so `seine grant` gives it again. |
| J4: `presume-lost` beside a disk that is not intact | Run A: k1's disk is intact, and k3 alone had an unconfirmed entry. Run B: k1 had that entry too, and has lost it. k1 and k2 have the same files in both, and only k3 could tell them apart. | The same naming as for J3. |
| J5: a node that lies, revocation, rate limits | No promise covers a holder of a valid credential that lies, and docs/security.md says so. A change of authority revokes. | These would be features. |
| J6: backups are in clear | The manual says so, and promises only that the owner alone can read them. | A feature too. |
| J7: a checkpoint that was stored bad | It is loaded on trial before it is sent, keeps a checksum while it waits, and each keeper checks its tag before it logs it. Only then may the one before go. Later damage to most copies is J3. | Nothing is left to check earlier. |
| J7: one that loads and is wrong | It equals the right checkpoint of other packets. Only a second computation from the same packets could tell, and with the same code that catches no bug. | Two workers for each shard would catch faulty memory, at twice the cost. |
| J13: a group that 0.4.0 founded twice | Both logs have confirmed other entries at the same offsets, so no one log keeps both promises. 0.4.0 also deleted the first one's copies. | [The cause](k1-groups-founded-twice.md) is gone, and any copy that is left stays on its disk. |

## An alert log that comes back short
**How it showed.** With old copies of the alert log on all disks, the simulator lost 39 alerts, and no other problem was listed.

**Fix.** Control keeps the greatest length that it has heard of, and tells the keepers. A leader of the log that has less proposes an entry which says so. A deposed one cannot commit that, so it raises no false alarm.
The status then lists `alerts_lost` with the first offset, until `seine acknowledge`.

**Test.** `an_alert_log_that_comes_back_short_…`.
Without the fix the problem never shows.
