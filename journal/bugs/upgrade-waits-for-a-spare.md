# An upgrade waited for a spare that held nothing
**Found by** the check of the fix for [K1](k1-groups-founded-twice.md): `upgrades/upgrade-waits-for-a-spare-that-holds-nothing.py`.

**How it showed.** A cluster of 0.4.0 was upgraded amid a move onto a dead or closed keeper, and saved nothing until `presume-lost`.

**Cause.** An old map does not say who votes, so each replica waited for every holder.

**Fix.** A replica does without newcomers that its own log shows as learners, if they are at most half as many as the voters, and if the map that the earlier release
saved on its disk is of this very move. The last excludes an old disk. Most voters would have logged a promotion, and all of them must still answer.

That evidence at first lasted for one start, so the next restart waited again (`upgrades/restart-after-an-upgrade-waits-for-the-spare.py`). The keeper now saves it beside its map.
And control records how far such a group has come as soon as it has a leader, without waiting for the move to end, so an emptied disk or a second move needs no spare either.

**Cost.** A few bytes in the saved map.

**Tests.** `after_an_upgrade_only_a_few_learners_of_the_present_move_are_not_waited_for`, and both scripts for the whole path.
