# `forward --to - >> FILE` glued its repeat to a torn line

**Found by** the check of connectors.

**How it showed.** After a full disk and a second run, no valid line held one alert.

**Cause.** Only the file of incidents ended a torn line before it went on.

**Fix.** Standard output does the same, if it is a file that the forwarder may read.

**Test.** `delivery/torn-line-on-standard-output-spoils-its-repeat.py`.
