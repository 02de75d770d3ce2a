# One full disk stopped the whole cluster at an upgrade
**Found by** the check of the operator's tools: `upgrades/full-disk-stops-an-upgrade.py`.

**How it showed.** A keeper whose disk was full exited at its first start on a new format, and the others, which had restarted too, waited for its answers.

**Cause.** A failure to raise the format of `identity.json` was fatal, though a replica answers the rejoin without writing.

**Fix.** The failure is logged, and the keeper tries again several times a second. The first fix tried again only at a change of the map, so 0.4.0 could start on newer data (`keepers/full-disk-leaves-new-data-unmarked.py`).
It also missed that the files of 0.1.0, or of an older key, are rewritten at a start (`upgrades/full-disk-stops-an-upgrade-from-0.1.0.py`). A replica with no room for that now opens, answers, and fails at its first write.

**Cost.** None. **Test.** `keeper::tests::a_folder_that_takes_no_write_is_marked_later`, `an_outdated_log_opens_on_a_full_disk_and_takes_entries_once_there_is_room`, and the scripts.
