# An API reader with no mark missed a restore
**How it showed.** After a restore from copies that were not marked, a reader that passed on only its offset went on in the new log, and skipped the alerts before it.

**Cause.** Each server remembered the last 4,096 marks that it had given out, and used one in the reader's place. A keeper restarts for a restore, and so had forgotten them.

**Fix.** A `from` above 0 needs a `mark`, or gets 400 with what to send. The remembered places are gone. To store them would not have helped: they would be restored with the rest.

**Cost.** A reader that sends none must be changed. `mark=current` keeps the old behaviour, for whoever accepts that risk.

**Tests.** `a_console_stops_its_readers_at_any_restore_of_a_copy` and `no_offset_of_the_lost_log_passes_…`.
