# A rule's samples and counts decide its layout too

The compiler bounded and placed tables by what a rule *decides*, and forgot what it *shows*. That gave two bugs:
- A set that was compared with 1 kept one member, so `.samples` showed one of three.
- A count that lived on the shard, for an alert that a partition decides, could not tell how much of it was new after a pause. Its incident had too few attempts.

| Option for the count | Result |
|---|---|
| Send each count with a running total | Not built. Every counter would need a total that outlives its window, which is a new stored layout for all rules and more bytes in each update. |
| **Move the count to its alert's tier** | Chosen. It is 20 lines in the placement, and touches only counts that outlast their rule's window. |

The test of random bursts, which had required only "at most the right number" for that rule, now requires it exactly on 30 seeds.
Rules that a cluster has stored keep their layout, by `skimps_evidence`, until `seine rules apply`.
