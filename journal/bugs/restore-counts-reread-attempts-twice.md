# After a restore, files that were read again miscounted attempts (open in part)
**Found by** the check of restores, on real processes. 6cdc6deb has both faults.

**How it showed.** With a second tap's file beside the old one, an incident had 200 attempts, not 400. With files that begin amid a sweep and end after the backup, it had 148, not 130.

**Cause.** A tally sums a whole window, and all of one that lay in the backup's span passed for a repeat. In the second case, the window's first alert also brings attempts of the window before.

**Fix.** No more attempts pass for repeats than the backup had.

**What is left.** The second case. The log knows how many attempts the backup had in that window, but not how many of them came after the new first alert. Only a tally that ends at the backup's last attempt would tell,
and the store does not know that time. To take off the first alert's whole `count` would count short by as much. Not built: a step of the horizon that stops at the backup's time.

**Tests.** `no_more_attempts_pass_for_repeats_…` and `restores/restore-counts-reread-attempts-twice.py taps`. Without `taps`, the script is expected to fail.
