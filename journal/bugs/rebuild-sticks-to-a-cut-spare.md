# A rebuild stuck to a spare that was cut off in mid-copy
**Found by** the check of the fix for [K1](k1-groups-founded-twice.md): `keepers/rebuild-sticks-to-a-spare-that-is-cut-midway.py`.

**How it showed.** The move never ended, blocked all others, and was not named.

**Cause.** Only a learner that had never answered counted as out of reach.

**Fix.** Any learner that has been silent for 4.8 s does. The copy that was begun is the only cost.

A later redraw of its test showed that control then tried that keeper again by the clock, so some group was rebuilding half of the time. It now waits until the keeper
[hears the others' greetings](k36-keepers-wait-too-early.md).

**Test.** The simulator's `a_rebuild_onto_a_keeper_that_is_cut_off_in_mid_copy_goes_to_another`.

**The check of this fix** found that two spares which were cut only from each other barred every rebuild. A keeper that holds nothing now greets only those that hold something (`keepers/cut-between-spares-*`). A spare that is cut from the holders had them named as `keeper_down`, which is [mended](leader-cut-from-another-group.md).
