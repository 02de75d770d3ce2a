# A proxy's short timeout confirmed for a frozen server

**Found by** the check of the fixes to delivery.

**How it showed.** With timeouts of 5 s, 20 of 25 alerts were lost.

**Cause.** A repeat that closed within 10 s was believed. But a timer can start at the last byte, or at the end.

**Fix.** That is now 3 s, and does not go for a peer that drops idle connections.

**What does not work.** A timer of under 3 s from the end looks the same as a receiver that always closes so late.

**Test.** `syslog::tests::a_proxy_that_buffers_for_a_frozen_server_and_times_out_confirms_nothing`.
