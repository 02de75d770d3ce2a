# `--from` past the end skipped alerts

**Found by** the check of readers and connectors.

**How it showed.** With 10 alerts in the log, `--from 1000` exited with 0. The forwarders kept that place, and skipped 20 of 20 new alerts even after the flag was corrected.

**Cause.** Only the API compared an offset with the log's end, and the forwarders saved it before they had asked the log.

**Fix.** The one reader refuses an offset past the end, after asking a quorum. A new place is saved only once the log has borne it out, and until then `--from` replaces it. `seine alerts` keeps no place, so it warns and waits for that offset.

**Test.** `places::an_offset_past_the_end_is_refused_and_not_kept`.
