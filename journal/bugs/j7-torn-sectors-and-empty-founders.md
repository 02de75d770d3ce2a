# J7: torn sectors, and founders that all return empty
A [later design](../what-a-keeper-can-know.md) replaces part of what this leaves open.

**Found by** the review of the specification, which only wrote both down as limits.

## A torn sector
**It showed** in a test that fills with junk the sectors which one append changes: entries that had been synced before were gone.

**Cause.** An append rewrites the block that the log ends in. A power loss hits all replicas in the same append, so this is no independent damage.

**Fix.** The synced part of that block is first synced to a file of its own, `last-block`. Opening puts it back if the log differs. Only one of the
two is ever being written. Opening no longer cuts a file within a block, which rewrote that block too.

| Option | Verdict |
|---|---|
| Pad each sync to a whole block | No second sync, but each commit then takes 4 KiB for good, and the alert log is never trimmed by default. |
| Keep two copies at the end of the log's own file | One sync for most commits, but files would have holes and a moving end. |
| **A file of its own** | Chosen. The log's format stays as it is. |

**Cost.** A second small write and sync for each commit. `commit_cost`, in the dev profile on a busy machine with a shared disk, before and after in turn:

| Entry | CPU for an entry, µs | MB/s for one replica |
|---|---|---|
| 300 B | 89, 133, 117 → 355, 313, 301 | |
| 100 kB | 141, 197, 297 → 235, 386, 333 | 211, 97, 41 → 146, 33, 63 |
| 1 MB | 669, 624, 561 → 920, 846, 869 | 407, 731, 173 → 186, 233, 221 |

The rates are noisy, but a group that commits without a pause can take two to three times as long. The published figures were not measured again.

**Test.** `a_torn_sector_loses_no_entry_that_was_synced`, which tears the log and the copy in turn. No real disk was made to tear. The simulator's disk
lies above this code, and does not tear synced bytes.

### One that cannot be read
**It showed** in `keepers/torn-last-block-stops-a-group.py`, whose sectors fail until they are written. Each replica waited for a peer, since a read error may pass, and the block may hold more than its copy.

**Fix.** Nothing was synced after the newer of two sound copies. So if the file cannot be read from there on, that copy is written as a whole block and the rest is cut off. If that write fails, the replica waits for a peer as before.

**Cost.** Opening reads the file from that block to its end once more.

**Still open.** The group stops if a copy was torn too (the script's `copy`), or, by reading, if the newer copy was finished and the unreadable block is an earlier one of the same append.
The files are then those of a confirmed append, with a copy that rotted or an error that may pass. Writing over the block could lose that append, so the replicas wait.

**Tests.** That script, also with `next`, and `only_the_newer_of_two_sound_copies_may_end_its_file`.

## Empty founders
**It showed** in the simulator: the founders were retired, emptied and started, and founded a second cluster, which clients then reached by their seeds.

**Cause.** A keeper with no map took the charter's, and started all its replicas at once. Nobody called a keeper that held nothing.

**Fix.** Such a keeper founds no group but control until it has heard control, whose map [says how far each group has come](k1-groups-founded-twice.md).
Before it founds control it listens for 0.8 s. Later keepers call the founders every 0.3 s: control's members always, and the others while control is silent.

**Cost.** A new cluster starts 0.8 s later. Up to five keepers send each founder three small frames a second, and keep dialling one that is gone.

**Tests.** `founders_that_all_return_empty_join_the_cluster_that_has_left_them` and `a_group_that_has_lost_every_disk_has_no_leader_rather_than_an_empty_log`.
The first was also played on real processes.

**While the later keepers are away**, that was not enough. So a founder notes in its access folder which later keepers hold data. With an empty disk it founds nothing
until each has been heard with an empty disk too, or is presumed lost. A later keeper that calls it goes on the same list. That also mends a fault of [an earlier fix](two-histories-mix.md):
a founder that had once heard a later keeper never founded again, even after that one was emptied. Whoever starts over without the later keepers now needs one command, which the status names.
The tests are `empty_founders_that_hear_from_no_later_keeper_wait_for_them`, `empty_founders_start_over_once_the_later_keeper_is_emptied_too_or_presumed_lost` and
`restores/empty-founders-wait-for-later-keepers.py`.

**Still open.** If all founders have lost their access folders as well, and no later keeper reaches them, they found a second cluster
(`known_issue_empty_founders_with_new_access_folders_found_a_second_cluster`, `restores/second-cluster-spoils-the-first.py`). They have exactly the files and hear exactly the frames of their first
start, so no rule can tell the two apart. The two then stay apart. Only a command that founds a cluster would close that gap, and every documented way to start one would then have to change.

**The check of the copy** found that it more than doubled what a slow disk costs, which [is mended](slow-syncs-count-twice.md).
