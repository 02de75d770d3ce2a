# An upgrade waited for a spare that held nothing
**Found by** the check of the fix for [K1](k1-groups-founded-twice.md): `operator/upgrade-waits-for-a-spare-that-holds-nothing.py`.

**How it showed.** A cluster of 0.4.0 was upgraded amid a move onto a dead or closed keeper, and saved nothing until `presume-lost`.

**Cause.** An old map does not say who votes, so each replica waited for every holder.

**Fix.** A replica does without newcomers that its own log shows as learners, if they are at most half as many as the voters, and if the map that the earlier release
saved on its disk is of this very move. The last excludes an old disk. Most voters would have logged a promotion, and all of them must still answer.

**Cost.** That evidence lasts for the first start only. A restart before control has ended the move, which takes `replace_keeper_after_ms`, waits as before.

**Tests.** `after_an_upgrade_only_a_few_learners_of_the_present_move_are_not_waited_for`, and the script for the whole path.
