# A sealed announcement withheld scans for ten minutes
**Found by** the second check of the operator's tools of 0.7.0.

**How it showed.** After `seine expect` with a mistyped name and `seine seal`, 10 of 10 scanners that send an ACK after each SYN were not named.

**Cause.** A sealed file may have carried the taps' answers, and that was assumed of one with no frame too.

**Fix.** An announced source that no ingress has taken up lists no absence. The first fix spared every source with no frame, but a file that is cut off before its first batch may well have had the answers, and a test said so.

**Cost.** None.

**Tests.** `verdicts/sealed-announcement-withholds-scans-for-ten-minutes.py`.
