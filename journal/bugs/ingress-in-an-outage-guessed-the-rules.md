# An ingress that started in an outage lost the frames that other rules read
**Found by** the list of promises: the manual excused it. Such frames were refused as `late`, and their alerts were missing. So were all frames of a cluster with zones.

**Cause.** Frames are thinned as they are captured, by the built-in rules or by those that the spool had saved.

**Fix.** Until the ingress has heard its cluster, each chunk also keeps its frames whole. If the guess was short, the writer encodes the chunk again.

**Cost.** Whole frames take up to a hundred times the room, and a right guess must not lose frames to them. So they end once the spool is a quarter full, or
64 MiB wait for the disk. Beyond that a wrong guess still costs frames, which are counted. Keeping only whole frames would fill the spool that much sooner for everyone.

**Tests.** `frames_that_were_thinned_for_older_rules_never_give_a_wrong_answer`, and `live/ingress-in-outage-*`.

**The check of this fix** found that the whole frames take room from a right guess: a spool of 4 MiB held 364,000 frames of an outage, not 590,000. That is open (`live/whole-frames-*`). The fix stays, since a wrong guess lost frames
in any outage, and this takes one that nearly fills the spool. Keeping them in files of their own, which go first, is left to try.
