# One full disk stopped the whole cluster at an upgrade
**Found by** the check of the operator's tools: `upgrades/full-disk-stops-an-upgrade.py`.

**How it showed.** A keeper whose disk was full exited at its first start on a new format, and the others, which had restarted too, waited for its answers.

**Cause.** A failure to raise the format of `identity.json` was fatal, though a replica answers the rejoin without writing.

**Fix.** The failure is logged, and the keeper tries again several times a second. The first fix tried again only at a change of the map, so 0.4.0 could start on newer data (`keepers/full-disk-leaves-new-data-unmarked.py`).
It also missed that the files of 0.1.0, or of an older key, are rewritten at a start (`upgrades/full-disk-stops-an-upgrade-from-0.1.0.py`). A replica with no room for that now opens, answers, and fails at its first write.

**Cost.** None. **Test.** `keeper::tests::a_folder_that_takes_no_write_is_marked_later`, `an_outdated_log_opens_on_a_full_disk_and_takes_entries_once_there_is_room`, and the scripts.

## An entry that only the full disk has
**How it showed.** The script failed once in CI, and then in 6 of 42 runs, and in 2 of 42 on faf34aa5. Each time `vault-0` had no leader.

**The wrong guess** was that the full keeper's replica, which is open for a millisecond a second, misses the others' questions. Keeping it unsettled for an election's time while a peer is unsettled changed little: 6 of 84 runs failed.

**Cause.** A checkpoint was on its way as the keepers stopped. In 60 runs, the four that failed were just those in which the full keeper's log was longer than both others. Keepers of 0.4.0 leave no memo, so the others take that entry as their floor.
Only its holder can then lead, and it cannot write a term.

**At first it was not fixed.** The script became an open case, and a form that waited 1.5 s before the stop took its place in CI.

| Option | Verdict |
|---|---|
| Let the floor sink past an entry that only a failing disk has | On paper: the others' disks may be old, and then that entry is committed. |
| A member below its floor fetches the entries | On paper: the full replica is open for a millisecond a second, and would miss the request. |
| **A member whose last run failed sends them, to each that answers it from below its floor** | Built. It does so before its first write. |

The receiver takes them only if its log becomes more up to date. It is then still the start of some leader's log, which is all that Raft's elections need, and nobody counts its copy. If it drops entries for them, it
raises its term, since a leader that is out of sight may think that it has those. Entries that lie in the holder's snapshot are not passed on: they are committed, so another disk has them unless that is damaged too.

The unchanged script held in 60 of 60 runs, and is back in `fixed.txt`. Its form `quiet` is gone. **Tests.** `entries_that_only_a_full_disk_has_…` and `also_to_members_whose_own_…`.
