# A spool's note outlived the restore that it told of
**Found by** the check of the operator's tools. An upgrade that followed a going back lost 1 to 2 s of frames, and a standby that had been off during a restore passed over a paused writer.

**Cause.** A spool folder [notes the last session](waits-for-writers-that-are-gone.md), so that a restored cluster does not wait for an earlier writer. A session is an index of control's log, and
a restored log uses its indexes again. So a writer that began after the restore passed for one from before it, wherever nobody had rewritten the note.

**Fix.** The note has the time at which it was made. It counts only while the source has not gone beyond that time, which a copy from before the note never has.
Noting the log's era would not do, since 0.4.0 has no eras.

**Cost.** Nine bytes in the note and in each tap's report. A note without a time, as in the sample of format 5, counts as none.

**Left.** By reading, a writer of the restored cluster is still passed over if it falls silent before it has sent anything later than the note.

**Tests.** `upgrades/second-upgrade-after-*` and `restores/standby-from-before-a-restore-*`. The simulator's restores have no spool folder that sits one out.
