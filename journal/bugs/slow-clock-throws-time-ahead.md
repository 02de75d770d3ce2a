# A slow clock threw the cluster's time ahead
**Found by** the second check of a record against every promise.

**It showed** with one keeper's clock a day behind and a restart of another, or with all clocks behind at a boot and then put right. Alerts
were dated 23 hours ahead, where no clock had ever been, and every window expired.

**Cause.** While the clocks are behind packet time, control stores a *lead*: that time, and what the clocks said then. It added to it
whatever the clocks had gained since, so it took their correction for time that had passed.

**Fix.** A leader carries the lead by its own uptime, and stores it again whenever the stored one says otherwise. A new leader takes the
stored lead over only while the clocks are still behind what the taps have reached. Once they have passed that, a correction and a long outage
look the same, and the earlier time is the one that can be taken back.

**Cost.** After an outage that is longer than the lead, taps are ahead by the lead and slow down to the clocks, so alerts are that late.
A partial correction that falls wholly between two leaders still moves time ahead by that much.

**Tests.** `control::clock::tests`, and `testing/bugs/record/slow-clock-throws-time-ahead.py`, also with `all`. Both cases fail on 0.4.0.
