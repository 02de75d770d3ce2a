# `seine up --history off` stranded the last records
**Found by** the check of the flow history of 0.7.0. 100 open connections never got theirs, at a coverage of 100%.

**Cause.** The command stopped the archiver at the first status with no backlog, which could be from before the workers had ended their flows.

**Fix.** The status has `history.is_ending` until all workers have stored past the time at which the history ends, and the command waits for that. While `--more` holds time, the archiver is left running. `stored_ns` also stood still on a quiet tap, since a delivery with no records grows for ever and was never confirmed whole. It now follows what is stored.

**Cost.** The command takes up to one commit longer.

**Test.** `history/history-off-strands-its-last-records.py`, `history/status-says-that-a-quiet-history-is-not-stored.py`.

A later check found that nothing said what becomes of the stored records. With no archiver they no longer expire, so the command now names their folder and says so (`history/ended-local-history-is-never-deleted.py`).
