# Frames that a takeover gave up were in no count
**Found by** the review of the limits (X3, X4, J30), and seed 6587408706 of 12902bc0.

| How it showed | Cause | Fix | Test, and its failure before |
|---|---|---|---|
| A standby that found no place amid equal frames listed a gap with no number. | Only exact counts could be listed. | The gap has `at_most`: all that the standby saw from 2.25 s before the mark to the gap's end. `maybe_missed` sums those. | `the_frames_that_a_takeover_amid_equal_…`: `at_most: None` |
| Both machines restarted while frames repeated, and no gap was listed. | The new capture had missed a round, and took the next for a late copy of it. | It still passes those frames over, so none is doubled, but lists a gap. | `the_next_round_of_a_few_frames_…`: `Whole(Settled { end: 3, .. })` |

The simulator's `RefusalsCounted` now holds each gap to its bound.

**Cost.** A young capture of a late mirror with under 8 different frames lists a gap though it may have every frame, and so withholds a second of misses.
At first that held for any frames, and cost 11 of 80 alerts in `a_late_mirror_fills_a_gap_…`. So a longer burst whose first repeat comes at just that moment still passes for a late copy: the two show the same frames.

## What is impossible
- **An exact count amid equal frames.** A copy that is 1 s late and one that is in time give both captures the same frames and stamps, but the takeover loses 1 s fewer frames in the first.
- **A count or bound between two machines' captures** (`taps/loss-between-*`). The new interface's counter has no times. It reads 26 if 26 frames passed in the gap, if they passed a day before it, and if a million passed
  before its link came up. So it bounds neither side.
- **The same across a deleted interface.** Its counter goes with it, and no process ran that could have read it.

## Built and taken out: counting from a silence
If both captures saw the equal frames begin, that first frame served as a landmark, and the takeover was whole. But an ingress that restarts has not seen it, so the way back lost the same 2.25 s.
A stop and a start that had counted every frame then left 562 in no count. The script's standby starts as its frames do, so it sees no silence either.
