# A repeated restore ignored its flags
**Found by** a check of the operator's tools on real processes.

**How it showed.** A restore with a mistyped `--set` had made its cluster. The corrected command ignored `--retain-alerts`, and 152 of 274 alerts were dropped.

**Cause.** The rules were compiled only after the start, and a resumed restore compared no flag with the charter.

**Fix.** The rules are merged and compiled first, and go into the charter. A resumed restore applies a flag or refuses it.

**Tests.** `a_restore_ignores_no_flag_and_its_cluster_can_later_be_founded_anew`.
