# K4: a source's only frame, and the wall clock
**Found by** the check of the [first fix](k4-wild-stamps.md) (`files/lone-frame-*`).

**How it showed.** A capture of one frame, 194 days ahead, took a new cluster's time with it for good. And `detect` gave two answers for one file, 3 s apart.

**Cause.** The reader, which `detect` and ingress share, held a lone frame against the wall clock, with a year's margin.

**Fix.** The reader knows no clock. Only a cluster has a time to lose, so ingress refuses a source's only frame that is over 60 s after the present, as it does any file's frame beside taps.

**Cost.** A made-up capture of one frame that is dated in the future is refused by a cluster, with exit 3, and `detect` takes it. Such tests date their one frame in the past. To accept that frame would move time to its stamp, which is the bug.

Several wild stamps in a row are [another case](k4-wild-runs.md).

**Tests.** `ingest::a_sources_only_frame_does_not_move_time_beyond_the_present`, and `a_sources_only_frame_is_held_only_against_…` in `crates/capture/tests/capture/stamps.rs`.
