# After a restore from a copy, records were dropped in silence
**Found by** the check of the flow history of 0.7.0. 455 of 500 records of a new file were never stored, at a coverage of 100%.

**Cause.** The copy kept its origin while its time went back, so the archive took its deliveries for repeats.

**Fix.** The archive keeps progress for each [timeline](../the-archives-timelines.md) of control's log.

**Cost.** An entry of the log holds up to 256 eras for each timeline.

**Test.** `history/restored-copy-drops-records-in-silence.py`, `history/drill.py`, `tests/restores.rs` of the archive.
