# An API reader with no mark missed a restore

**Found by** the check of readers and connectors.

**How it showed.** It got 200, and 10 of the 30 new alerts.

**Cause.** A bare offset passed in any log that was long enough.

**Fix.** On a restored cluster, an offset beyond the backup's end needs a mark, or `mark=current`, or must be one of the last 4,096 that this keeper gave to readers with no mark. So such a reader can still page on, and at worst repeats from the backup's end. `seine alerts --from` prints a note there.

**What does not work.** A bare offset cannot tell one reader from another that was given the same number. Nor can keepers whose folders were all copied back know it: to them it is a restart, unless [the operator says so](later-keepers-undo-a-copied-restore.md).

**Test.** `places::a_restore_stops_exactly_the_readers_that_had_passed_its_backup`.
