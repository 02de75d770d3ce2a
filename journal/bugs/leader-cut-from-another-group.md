# A leader that could not reach the next group kept its lead
**Found by** the check of the record. A partition's leader was cut from the three keepers of `central`, and no alert came for the whole cut, though its followers reached everything.

**Cause.** A leader gave way for a slow disk or a backlog, and nothing told it that its own calls went nowhere.

**Fix.** If no keeper of a group has said a word to it for 3 s, it counts as slow for 10 s, as a [starved](starved-keeper.md) one does. A group that only lacks a leader still answers, and moves nothing.

**Cost.** While the cut lasts, alerts stall for about 4 s in every 14, when the preferred leader tries again. With a minute in place of the 10 s, one outage left no member fit
to take over (`record/outage-leaves-*`).

**What remains.** A leader that holds a replica of the other group hears that one, and keeps its lead (`record/leader-that-holds-*`).

**Test.** `record/keeper-cut-from-another-group-holds-all-alerts.py`.
