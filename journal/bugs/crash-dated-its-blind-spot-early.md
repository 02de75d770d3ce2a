# A crash in an outage withheld a scan of seconds before
- **Found by** the check of taps' starts. An idle tap saw a scan, and crashed 4 s later. The scan was withheld. 0.4.0 has it.
- **Cause.** Out of touch, an idle tap recorded its silence only every 5 s, and the blind spot began at the last record.
- **Fix.** It records it every second.
- **Cost.** An idle tap spools five times as many empty chunks.
- **Test.** `live/crash-in-an-outage-withholds-a-whole-scan.py`, which fails without the fix.
