# An upgrade that was called off barred the archive
**Found by** a check of the archive's new format, before it was released. An archiver of the new build ran its upkeep at once, which could write an entry of format 2. Once the upgrade was called off, 0.7.0 could neither store nor search.

**Cause.** Upkeep began before the archiver had heard a cluster of its own build.

**Fix.** It waits for the keepers' time, which only such a cluster tells it. Commits did so already.

**Cost.** An archiver that starts while the cluster is down deletes nothing until that is up.

**Test.** `history/called-off-upgrade-bars-the-archive.py`.
