# A stale pipe spool lets a refused run stop a sound one
**Found by** a tester's script of this name. 

**Cause.** Any spool file made an ingest register without a trial of its input.

**Fix.** The trial is never left out while the source is being written, and a file's ingest leaves no stale spool.

**Test.** `clients/stale-pipe-spool-lets-a-refused-run-stop-a-sound-one.py`
