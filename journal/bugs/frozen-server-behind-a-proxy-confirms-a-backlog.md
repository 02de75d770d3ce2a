# A frozen server behind a proxy confirmed a backlog

**Found by** the check of the fixes to delivery.

**How it showed.** HAProxy had two servers, one of them frozen, and 601 of 606 alerts were lost. The fix for slow receivers had caused it.

**Cause.** A late close counted if the connection had carried over 256 KiB. A proxy that is connected holds far more.

**Fix.** Size counts for nothing. The peer must have been seen to take the last bytes slowly, or gets a repeat.

**Test.** `syslog::tests::a_proxy_that_buffers_for_a_frozen_server_and_times_out_confirms_nothing`.
