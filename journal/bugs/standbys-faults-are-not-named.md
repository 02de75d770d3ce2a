# A standby's faults are not named
**Found by** the script `live/standbys-faults-are-not-named.py`. The status said `Keeping up.` with a standby whose disk was full or whose link was down.

**Cause.** Control showed only the appender's health.

**Fix.** The problems cover every ingress that is heard: its disk, spool, link and clock.

**Test.** `each_fault_of_a_standby_is_named`
