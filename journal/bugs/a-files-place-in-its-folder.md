# A file lost its place in its folder
**Found by** the check of the fix for [wild runs](k4-wild-runs.md), which had caused the first row.

| How it showed | Cause | Fix |
|---|---|---|
| A file with 35 stamps of next year among its first 64 was read last, and refused (`clients/future-run-*`). | The file's own majority decided which stamps were sound. | Leaps part a file's first stamps into groups. The largest group that lies within a leap of another file gives its place. The sample is 256 KiB, and at least 64 frames. |
| A file of one frame, just after the next file's first frames, was read after that whole file and refused. | Only starts were compared. | A file that ends within the sample, and within the first second of the file before it, goes first if that file would have it refused. |

**Tried.** To leave out stamps after the present would make `detect` [depend on the wall clock](k4-lone-frames.md) again, and misses wild stamps in an old capture.

**Cost.** A listing parses up to 256 KiB of each file, where it parsed 64 frames.

**Not covered.** A file whose whole sample is wild, or which begins with stale stamps of under 30 days ago, takes the place of those. What that puts out of order is refused and counted.

**Tests.** `a_file_keeps_its_place_…` and `a_short_file_is_read_before_…` in `crates/capture/tests/capture/stamps.rs`.
