# Incidents, and tallies that no batch can change

## The problem
A synthetic hour with 113 scanners gave 7,970 alerts. The heaviest, with 600,000 probes, had 13 of them, and one of 7,200 probes had 66. An alert
is a key's first firing in a window, so no sum over alerts says how much an actor did.

## How to count
| Option | Verdict |
|---|---|
| Count every client's misses | Not built: each honest miss and each forged source would pay for it. |
| Send each firing to the central partition | Not built: a scanner of 50,000 probes a second would load the cluster's one central thread. |
| Send counts at each whole second | Not built: time stops at a file's end, so the last second would never be sent. |
| Send the difference at the end of each batch | Not built: a new leader cuts other batches, and would count twice or not at all. |
| **Send the running count, in the place of the batch's last firing** | Chosen. A key's last firing is reported however batches are cut, and replaces all earlier reports. |

The central partition turns reports into one tally for each actor, rule and window. The alert log stores those beside its alerts and the analysts' decisions,
and each replica folds all three into one record for each actor. A question looks at every record, since silences and filters change the ranking.

## Figures
All are of optimised debug builds on a busy machine, so the times are upper bounds.

| What | Result |
|---|---|
| That hour | 114 incidents, equal in a cluster and in `detect`. The heavy scanner is first with 568,133 attempts: rules leave out its probes of a host that it has just missed. The 12 infected subscribers are the outbound ones. |
| Instructions for 200,000 misses of one-off sources (`rules/examples/speed` under Cachegrind), with tallies and without | 4,346.6 and 4,347.6 million |
| The same for one named scanner | 8,055 and 7,721 million |
| Its time in the keyed tier, in three alternating runs | 2,649, 2,698 and 2,740 ns a miss, against 2,481, 2,253 and 2,305 |
| The top 20 of 100,000 actors with 20 million alerts (`incidents/examples/top_incidents`; the view alone, with no cluster) | 37, 38 and 53 ms |
| The same with 1,000 silences | 494 ms when each actor met each silence; 44, 54 and 56 ms with silences filed by prefix |
| To make an alert and add it to the view | 1.5 to 1.8 µs, which a keeper also pays at its start |

## Wrong guesses
- A key's words were taken to name its subject. Random rules had two subjects of different types with equal words, so a key now holds its type.
- Two statements that fire one key for one event were to count once. They can run in different tiers, where only the reference would notice, so both count.
- Tallies were ordered by their window's start. A wider window starts before the one that it follows, and the simulator's seed 2287 counted 15 attempts
  against the reference's 8. They now go by their first firing.
- Incidents were to go with the alerts that retention drops. Retention can change while a cluster runs, and replicas hear of that at different places in
  the log, so their views could differ. A fixed number of incidents bounds them instead.
- Pages went by weight, and could miss an incident that gained some between two of them. They go by id.
