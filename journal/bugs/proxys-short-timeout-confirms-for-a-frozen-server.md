# A proxy's short timeout confirmed for a frozen server

**Found by** the check of the fixes to delivery.

**How it showed.** With timeouts of 5 s, 20 of 25 alerts were lost.

**Cause.** A repeat that closed within 10 s was believed. But a timer can start at the last byte, or at the end.

**Fix.** A late close is believed only if an empty connection is then answered at once. Each doubted connection lasts a quarter longer than the last, so repeats grow rare.

**What does not work.** Believing a close within 3 s: HAProxy with timers of 2 s confirmed 202 unread alerts. Such a timer looks the same as a receiver that always closes so late, so that one gets repeats, and nothing beyond 64 MiB. A timer of under 250 ms passes for an answer.

**Test.** `syslog::tests::nor_does_a_proxy_that_gives_up_after_the_end`, and `syslog::tests::a_proxy_that_buffers_for_a_frozen_server_and_times_out_confirms_nothing`.
