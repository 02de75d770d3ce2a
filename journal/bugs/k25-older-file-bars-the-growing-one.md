# K25: a run that failed changed the source
**Found by** the checks of clients.

**How it showed.** After one run on yesterday's file, or on a capture with only its header, the growing file's new frames never counted.
A run that was refused as another file also ended the healthy run.

**Cause.** Any input that was not known became the source's newest file, and a file before the newest may not grow. A run registered before it had looked at its input.

**Fix.** An input with no frames starts no file. After a run that accepted nothing, a known file that holds the source's latest time may still grow.
That run stays in the ledger, since its receipt lists its refusals.
While a source has a writer, a new run first tries its input against the ledger without a session (`Rehearsal`).

**Cost.** The receipt of the grown file then starts at its new frames. A takeover from a present writer reads the files before the unfinished one twice.

**Left then**, and since fixed for [broken input](k25-input-that-breaks-off.md) and [refused runs](k25-refused-runs-change-the-source.md).
- Input that breaks off ends its source (`files/broken-pipe-ends-source-and-resume-loses.py`). To leave the source open would hold back the cut file's last alerts, and every other source's.
- An input that begins with the unfinished file's first frame and differs later still fences the writer, and so does a pipe that begins like any known file.

**Tests.** `overlap::a_run_that_accepts_nothing_does_not_bar_the_growing_file` and `overlap::a_refused_run_leaves_the_present_writer_alone`.
