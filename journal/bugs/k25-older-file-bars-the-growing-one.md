# K25: a run that failed changed the source
**Found by** the checks of clients.

**How it showed.** After one run on yesterday's file, or on a capture with only its header, the growing file's new frames never counted.

**Cause.** Any input that was not known became the source's newest file, and a file before the newest may not grow.

**Fix.** An input with no frames starts no file. After a run that accepted nothing, a known file that holds the source's latest time may still grow.
That run stays in the ledger, since its receipt lists its refusals.

**Cost.** The receipt of the grown file then starts at its new frames.

**Still open.**
- Input that breaks off ends its source (`clients/broken-pipe-ends-source-and-resume-loses.py`). To leave the source open would hold back the cut file's last alerts, and every other source's.
- A run that is refused has already fenced the healthy one (`clients/refused-ingest-ends-the-running-one.py`). It would have to check its input before it registers.

**Test.** `overlap::a_run_that_accepts_nothing_does_not_bar_the_growing_file`.
