# A spool that cannot sync is not named
**Found by** a tester's script, `live/spool-that-cannot-sync-is-not-named.py`.

**Cause.** The thread that syncs only logged its errors, and the probe's file was gone before its sync.

**Fix.** The probe hands its open file to that thread, and fails for 10 s after any failed sync. Each tap thus syncs 64 KiB every 5 s.

**Test.** `a_sync_that_fails_fails_the_next_probes`
