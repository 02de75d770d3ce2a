# A slow clock threw the cluster's time ahead
**Found by** the second check of a record against every promise.

**It showed** with one keeper's clock a day behind and a restart of another, or with all clocks behind at a boot and then put right. Alerts
were dated 23 hours ahead, where no clock had ever been, and every window expired.

**Cause.** While the clocks are behind packet time, control stores a *lead*: that time, and what the clocks said then. It added to it
whatever the clocks had gained since, so it took their correction for time that had passed.

**Fix.** A leader carries the lead by its own uptime, and stores it again whenever the stored one says otherwise. For the time between two
leaders, the clocks cannot tell a correction from an outage, but the taps have gone on counting. So each tap reports its time, and a new leader
takes the lesser of that and the stored lead. No tap can move time further than before.

The first fix had no word from the taps, and dropped the lead once the clocks had passed what the taps had reached. The check of that fix
broke it both ways: an outage longer than the lead made alerts late by the lead, and a clock that was put nearly right still threw time ahead.

**Cost.** Nine bytes in each tap's report.

**Tests.** `control::clock::tests`, and in `testing/bugs`: `slow-clock-throws-time-ahead.py` (also with `all`) and
`slow-clock-put-nearly-right-throws-time-ahead.py`, which fail on 0.4.0, and `outage-drops-the-lead-over-the-clocks.py`, which fails on the first fix.

The check of the second fix found that an ingress which starts in the outage is no witness, and was told a time that was the whole outage too early. While the
clocks are still behind, such an ingress now gets the stored lead (`tap-restart-in-outage-drops-the-lead.py`). By reading, the ambiguity remains where the only
ingress starts in an outage that also corrects the clocks in part, or that outlasts the lead.
