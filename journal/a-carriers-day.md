# The day with a carrier's settings
[The earlier tables](where-the-time-goes.md) had no networks, feed or flow history. A carrier runs all three, so [the day](../testing/day/README.md) now has them. It also judges the records, and slows one ingress machine and one worker machine to a third of their speed.

## The first question
Written before any machine was borrowed. With those settings, and with admission and the history as they were redesigned since 0.7.0, does the day lose an honest frame or a record? In each phase, is the delay work, waiting or a tail?
One machine has no link or disk for each node, and can make a tenth of the load at most.

[The slice](a-slice-of-the-day.md) on ten machines rehearses it. The full size needs the 73 machines of the earlier tables and an archiver. A day of 600 s has every phase.
