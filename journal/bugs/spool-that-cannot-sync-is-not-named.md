# A spool that cannot sync is not named
**Found by** the script `live/spool-that-cannot-sync-is-not-named.py`.

**Cause.** The thread that syncs only logged its errors, and the probe's file was gone before its sync.

**Fix.** The probe hands an open file to that thread, and fails for 10 s after any failed sync. Each tap thus syncs one byte every 5 s. A first attempt kept all 64 KiB of the probe until that sync. A disk that filled meanwhile then had just that room, and passed for sound.

**Test.** `a_sync_that_fails_fails_the_next_probes`
