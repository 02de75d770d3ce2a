# K39 and N30: reading known files again holds alerts
**Found by** the check of clients (`delay/rereading-*`, `delay/restarted-ingress-rereads-*`, `delay/standby-rereads-*`).

**How it showed.** A file of 50 million frames was given again beside a tap, whose alerts waited 29 s.

**Cause.** A run opened its source first, and then compared its input with the known files.

**Fix.** A source that has ended is rehearsed, and is opened only when its known files have been passed over.

A standby followed its source's total of frames, so after an earlier file it read too far, and started over when it took over (`delay/standby-rereads-*`).
The status now says which file the writer is in, and how far. Its test is `a_standby_stays_behind_its_writer_…`.

**Still open.** An ingress that restarts deep in a file reads up to its place again, and its open source holds time meanwhile. To go on without it would make its frames `late`.
To seek there instead needs an offset in the mark, cannot work for compressed files, and gives up the check that the file is the same.

**Test.** `overlap::a_source_that_has_ended_is_not_opened_while_its_known_files_are_read`.
