# A stale pipe spool lets a refused run stop a sound one
**Found by** a check of the real cluster. 

**Cause.** Any spool file made an ingest register without a trial of its input.

**Fix.** A file's ingest sends and removes the spool, so none goes stale. To try the input whenever the source is attended failed: after an election every source seems so, and a quiet pipe then never sent the spool.

**Test.** `files/stale-pipe-spool-lets-a-refused-run-stop-a-sound-one.py`
