# A sealed announcement withheld scans for ten minutes
**Found by** the second check of the operator's tools of 0.7.0.

**How it showed.** After `seine expect` with a mistyped name and `seine seal`, 10 of 10 scanners that send an ACK after each SYN were not named.

**Cause.** A sealed file may have carried the taps' answers, and that was assumed of one with no frame too.

**Fix.** A source that never had a frame lists no absence, like one that was never announced.

**Cost.** None.

**Tests.** `verdicts/sealed-announcement-withholds-scans-for-ten-minutes.py`.
