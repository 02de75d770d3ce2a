# Retention dropped withdrawals from a reader of `/api/provisional` in silence
**Found by** the check of taps and receivers: a reader that was away held five alerts on honest hosts open for ever.

**Cause.** The command and the forwarder warned of skipped records, but the API did not pass that on.

**Fix.** Such an answer has the header `Seine-Skipped`.

**Test.** `delivery/retention-drops-withdrawals-from-an-api-reader-in-silence.py`.
