# N22: a new window emptied a rule's tables
**Found by** the list of promises. `verdicts/rule-change-drops-an-alert.py`: a sweep that both the old and the new rules name went unnamed.

**Cause.** The window and `forget` were part of the identity by which a table passes from one program to the next.

**Fix.** Tables are still saved under that identity, so those of the releases load as before. They pass on by a *lineage*, which leaves both out.
A table whose times changed is copied with just what it held at the time of the change. Handing it on as it lies would bring back values
that had expired but were not yet freed, and the cluster would differ from the reference. So `set_program` takes the time.

**Left.** What the old rules did not keep cannot be had: values older than the old window, and those beyond the old threshold in a key that was full.
A table whose types or placement change still starts empty.

**Cost.** One copy of each changed table at the change, in the path of its updates.

**Tests.** `a_new_window_starts_with_just_what_the_old_one_held`, `counts_outlive_a_change_of_threshold_or_window`.
