# A copy that was put over the present folders stopped all alerts
**Found by** the check of the operator's tools: `restores/restore-over-the-present-folders-stops-alerts.py`.

**How it showed.** After `tar -x` or `cp -a`, all keepers started, and every ingest hung.

**Cause.** Later snapshots and logs have other names, and stayed. So some groups went back, and others did not.

**Fix.** A keeper's folder has an empty file that is renamed at each start. A folder with two is refused, with what to do. So is one that has the mark beside
the `identity.json` of an earlier release. Nothing says which files are the copy's, so the keeper cannot sort them out itself.

**Cost.** One file. A copy of a running keeper that is put back before its next start is not noticed, and the manual does not allow one.

**A later check** refreshed a backup in place, as `cp -a` does each night. It then had two marks, and could not be restored (`restores/refreshed-backup-*`, which fails without the following).
`identity.json` now lists the last 1,000 marks, and only one that it lacks is refused. Earlier logs beside later ones do no harm: a log opens at its newest snapshot.
A count of the starts was tried first. Its check put a second copy over a restored folder, which had the same count (`restores/second-restore-over-*`).

**Tests.** `a_copy_that_is_put_over_a_later_folder_is_refused` and `a_copy_from_an_earlier_release_is_refused_only_over_a_later_folder`.
