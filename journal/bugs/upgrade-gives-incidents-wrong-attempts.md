# After an upgrade, an incident weighed less than its alert's count
**Found by** a check of the operator's tools on real processes.

**How it showed.** An alert of 0.5.0 that counted 25 gave 24 attempts.

**Cause.** An alert added its count less one, and left its own firing to a report that 0.5.0 never sent.

**Fix.** The alert adds its whole count, and the report of that firing adds nothing.

**Tests.** `a_tally_starts_at_the_alerts_count_before_any_firing_is_reported`.
