# An emptied restored cluster waited for its backup again
**Found by** a check of the operator's tools on real processes.

**How it showed.** After its data was given up, `up` said that the cluster was ready, but it saved no alert, and no problem said why.

**Cause.** The charter names the backup for ever, so each founding waited for it.

**Fix.** A file beside the charter notes that the restore has finished. An unfinished one is the problem `restore_unfinished`, and `up` fails with it.

**Tests.** `a_restore_ignores_no_flag_and_its_cluster_can_later_be_founded_anew`.
