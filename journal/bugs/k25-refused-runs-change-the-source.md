# K25: a run that was refused still ended the writer, or the source
**Found by** the check of the [first fix](k25-older-file-bars-the-growing-one.md) (`files/refused-run-still-*`). The second half came from reading the code.

**How it showed.** Yesterday's file through a pipe, or the start of today's, failed and took the healthy run with it. Without `--more`, a run that failed
with "ingested before" also ended a source that was waiting for its next file, whose first second was then `late`.

**Cause.** The rehearsal passed on the first frame, since a pipe cannot be read twice. A refused run closed its source as its flags said.

**Fix.** The rehearsal is the whole recognition, and hands what it has read to the ingress as a standby does, so nothing is read twice. A refused run leaves its source open or ended, as it found it.

**Cost.** The present writer goes on until the new run has caught up with it. A pipe that has all of the writer's frames so far takes over, whatever follows.

**Tests.** `overlap::no_run_that_is_refused_ends_the_present_writer`, `overlap::a_pipe_that_goes_on_…` and `ingest::a_run_that_is_refused_does_not_end_its_source`.
