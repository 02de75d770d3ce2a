# A file lost its place in its folder
**Found by** the check of the fix for [wild runs](k4-wild-runs.md), which had caused the first row.

| How it showed | Cause | Fix |
|---|---|---|
| A file with 35 stamps of next year among its first 64 was read last, and refused (`files/future-run-*`). | The file's own majority decided which stamps were sound. | Leaps part a file's first stamps into groups. The largest decides, unless only the one that the file begins with lies within a leap of another file. |
| A file of one frame, just after the next file's first frames, was read after that whole file and refused. | Only starts were compared. | A file that ends within the sample, and within the first second of the file before it, goes first if that file would have it refused. |

**Tried.** To leave out stamps after the present would make `detect` [depend on the wall clock](k4-lone-frames.md) again, and misses wild stamps in an old capture.

**Cost.** A listing parses up to 256 KiB of each file, where it parsed 64 frames.

**Not covered.** A file whose whole sample is wild, or which begins with stale stamps of under 30 days ago, takes the place of those. What that puts out of order is refused and counted.

**Tests.** `a_file_keeps_its_place_…` and `a_short_file_is_read_before_…` in `crates/capture/tests/capture/stamps.rs`.

**The check of this fix** found five regressions in it and its neighbours. All are mended.

| Script in `testing/bugs` | Cause | Fix |
|---|---|---|
| `one-wild-stamp-near-*` | Any group near another file won, even of one stamp. | Only that of the first two frames can. |
| `stale-run-after-*` | The median of the whole sample judged the start. | That of the group's first 64 frames does, as before. |
| `wild-stamp-swaps-*` | A stamp that the reader would refuse made a file seem to outlast the next. | No jump counts. |
| `sort-refuses-the-end-*` | The next capture passed for the return from a leap. | The return must come in the same capture. |
| `older-file-with-a-wild-*` | A wild stamp let any older file pass for a sorted one. | The frame after it must lie in the source's last second. |

The next check found that a jump which the next frame bears out must count after all (`files/short-file-costs-*`), unless that frame lies a jump before it (`files/two-wild-stamps-*`). The check of clients then showed that two rising or equal wild stamps still did it (`files/rising-wild-*`), so a jump now counts by the reader's own rule: fewer than half of the next 4,096 frames come back. A lead is left: a file of a few sound frames and 500 of next year now takes its right place, and its run costs the next file.
