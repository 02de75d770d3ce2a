# A reloaded ingress left at any stall of 4 s
**Found by** a later check of the operator's tools.

**It showed** between a reload with another build and the switch. The old ingress exited with 0 while its successor was still refused.

**Cause.** From the reload on, any 4 s without progress counted as the switch.

**Fix.** A reload alone no longer makes a writer leave. It ends when control says that a newer ingress has taken over, or when the keepers
refuse it for a build that captures the same source here. Only where control would not prefer the successor, because either is a standby,
does it step back by itself, and only for its own build. So a reload no longer sends the source through a standby either.

**Cost.** After a reload in an outage, both processes spool until the cluster is back.

**Test.** `a_stall_between_a_reload_and_the_switch_ends_no_ingress` in `crates/seine/tests/cluster/reload.rs`.
