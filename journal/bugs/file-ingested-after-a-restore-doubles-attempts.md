# A file that was ingested again after a restore counted twice
**Found by** a check of the operator's tools on real processes.

**How it showed.** A sweep of 1,000 probes had 1,800 attempts, and lost its mark.

**Cause.** Windows were told apart by their first firing, which is later in a file that starts within one.

**Fix.** A restored tally keeps the span that it has counted. Attempts within that count only in a window whose alert is new to the log. A tally that crosses the span's end at once cannot be divided, so it adds only what exceeds the backup's last window.

**Tests.** `after_a_restore_only_new_attempts_count_whatever_their_time`.
