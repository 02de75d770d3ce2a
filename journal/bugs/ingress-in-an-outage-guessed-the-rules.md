Some of what this leaves open has [since been fixed](../late-taps-and-leaps.md).

# An ingress that started in an outage lost the frames that other rules read
**Found by** the list of promises: the manual excused it. Such frames were refused as `late`, and their alerts were missing. So were all frames of a cluster with zones.

**Cause.** Frames are thinned as they are captured, by the built-in rules or by those that the spool had saved.

**Fix.** Until the ingress has heard its cluster, each chunk also keeps its frames whole. If the guess was short, the writer encodes the chunk again.

**The check of this fix** found that the whole frames took room from a right guess: a spool of 4 MiB held 364,000 frames of an outage, not 590,000. They lay inside
the chunks, and ended at a quarter of the spool. Now they have files of their own (`*.whole`), count toward no limit or warning, and take up to a quarter of the room, if no chunk needs it.
The newest give way when the spool or its disk fills. They are read only if the guess was short.
Giving them all the free room was tried and undone: two ingresses then filled a shared disk, and a third lost its frames (`overload/whole-frames-crowd-*`).

**Cost.** Whole frames take up to a hundred times the room, so an ingress that starts in an outage can write a quarter of its `--spool`. They also end once 64 MiB wait for the disk.
Beyond that a wrong guess still costs frames, which are counted (`known_issue_a_wrong_guess_…`). If the outage goes on until thinned frames fill the spool, it costs all of them, where the first quarter was kept before.

**Tests.** `frames_that_were_thinned_for_older_rules_never_give_a_wrong_answer`, `whole_frames_cost_a_right_guess_no_room`, `a_wrong_guess_loses_no_frame_until_whole_ones_fill_a_quarter_…`,
`live/ingress-in-outage-*` and `overload/whole-frames-*`.
