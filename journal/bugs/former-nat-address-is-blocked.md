# A former NAT address was blocked
**Found by** a check of readers.

**How it showed.** An address that had been ours by `--port-block` was listed once that setting was dropped.

**Cause.** Only the incident's own alerts were asked whether it was ours, and a subscriber is another actor. So are a crowd, and the same address in another zone.

**Fix.** The view keeps the addresses that any alert has called ours.

**Tests.** `an_address_that_was_ours_as_any_actor_is_never_blocked`.
