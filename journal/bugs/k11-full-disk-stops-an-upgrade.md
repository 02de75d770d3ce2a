# One full disk stopped the whole cluster at an upgrade
**Found by** the check of the operator's tools: `operator/full-disk-stops-an-upgrade.py`.

**How it showed.** A keeper whose disk was full exited at its first start on a new format, and the others, which had restarted too, waited for its answers.

**Cause.** A failure to raise the format of `identity.json` was fatal, though a replica answers the rejoin without writing.

**Fix.** The failure is logged, and the keeper tries again whenever it saves the map. Until then an earlier release is not stopped by that file, but still by the format of each entry.

**Cost.** None. **Test.** `keeper::tests::a_folder_that_takes_no_write_is_marked_later`, and the script.
