# An old keeper took over a cluster that was restored onto its machines
**Found by** a check of the operator's tools on real processes.

**How it showed.** A running keeper got the restore's access folder, and the emptied keepers joined its cluster. The restore failed, and the old log lived on.

**Cause.** A credential's mark of its cluster came from the founders' names and addresses alone, so the keeper took the new one for a renewal.

**Fix.** A restored cluster's mark includes its charter's id.

**Tests.** `a_restore_onto_the_same_keepers_marks_its_credentials_as_another_clusters`.
