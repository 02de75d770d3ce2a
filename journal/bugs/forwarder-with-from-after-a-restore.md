# A forwarder that had yet to write a line skipped alerts after a restore
**Found by** the check of the operator's tools. It began with `--from 20`, exited at the restore, and at its next start waited at offset 20 of a log that had 10 alerts.

**Cause.** At a start it compares its last line with the log, and it had none.

**Fix.** It records the alert before its first offset in the same way. A `--from` beyond the log's end has none, and is still waited for.

**Test.** `restores/forwarder-with-from-*`.
