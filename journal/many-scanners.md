# Many named scanners

## The problem
Each probe of a named scanner is an attempt. A keyed partition reported each key's count once a round, so at a probe a second every probe was a report. It passed the central partition's one thread,
and with files each one went on to three replicas of the alert log. [The design](runners.md) that followed runners asked for rarer reports, and for 32 cells by actor in the central partition.

A profile of 100,000 scanners in a file (a6c39c89) put over half of the cluster's CPU on the keepers. Its top function was the walk along a shelf of incidents, for tallies.

## Options
| Option | Verdict |
|---|---|
| Report every 10 s, in places that follow from the key and packet time | Chosen. Central's updates fell to a third in a file at full speed, alerts included. Shorter rounds gain more. |
| A rate limit for each cell, by a queue | Not built. Its places depend on the cell's history, which two runners of a state that is being divided do not share. |
| Increments in place of running counts | Not built. A replay of what 0.6.0 had reported would count twice, and no report could be optional. |
| Cells by actor in the central partition | **Not built.** After the first change the keepers' threads cost far more than that cell's. It would still divide the central image, whose saving stalls alerts from 300 MiB on. |
| Let other alerts overtake the scanners' at the minute's turn | Not built. Retention and backups rest on the log's order of time. |

## Choices within it
| Question | Choice, and why |
|---|---|
| How does a late report give the reference's tally? | It carries the age of its last firing, and its entries last from that time. It is always of the same window, minute and rules. |
| What about a change of rules? | A cell may have passed the instant before, when it hears of one. So it reports at the very start of the new rules' instant, and the central cell applies those updates first. |
| What about the input's end? | A runner's view can lag its log, so the word must come in the log. Shard 0 sends each cell an empty update at a file's end, and when no source is open. |
| Must a small site wait 10 s? | No. A cell in which at most 16 keys fire also reports in each round. Two of three seeds of the simulator run with 0. |

If time stands for a tap that is away, a large site's tallies stay up to 10 s old until it goes on.

## The alert log
- The index of a block is built on other threads, and a search reads such a block whole until then.
- An offer shares its alerts with the runner, and the leader neither copies nor checks them twice.
- Tallies go in the order of their actors, 2,048 to an offer. One that keeps a record's length is written in place.
- Amid files, tallies rest as they do beside a tap.

## Figures
40,000 scanners at a probe a second for 75 s, in a file at full speed: 2.8M packets and 79,901 alerts. Three keepers and two worker nodes on four cores of a machine whose load was over 100.
CPU seconds, in three alternating runs. The first row is a release build, and the others are development builds, which are slower.

| Build | Keepers | Worker nodes |
|---|---|---|
| a6c39c89 | 14.1, 16.3, 16.0 | 13.0, 12.6, 13.2 |
| With reports every 10 s | 10.4, 11.1, 9.7 | 13.9, 16.6, 12.8 |
| And the changes of the alert log, together (both in 8483541a) | 7.6, 7.4, 7.7 | 12.6, 11.4, 11.9 |

That is still 7,000 ns for a probe on this machine, where 1,000 were wanted. Cutting reports for bands, sorting and sending them took about a twentieth of it, so that path was left as it is.
All 40,001 incidents, with 2,884,893 attempts, were equal to those of `seine detect`.

Live, beside a tap with planted attacks, in single runs:

| Scanners | Slowest of the other alerts, from its timestamp |
|---|---|
| 100,000 | 0.6 s, also as the minute turned, with 57,000 alerts in 2 s. 0.6.0 had taken 1.2 s on seven cores, on another day. The grant refused 23,751 frames in the last seconds, which is not traced. |
| 300,000 (e3f0eaa2) | **Missed, at 10.2 s** as the minute turned. Until then the cluster was at most 0.9 s behind, at 350 kpps. All were named, and nothing was refused. It saved 30,000 alerts a second on about 2.2 cores in all, half of them on the keeper that led both groups. The promise needs about 110,000. |
| The same, earlier | It got two cores, fell behind from the first alerts on, and filled its RAM disk of 6 GB. Keepers on the full disk then took two cores, which is not traced. |
| A million | Not run |

## What failed
- The first test demanded the reference's `since` for each window. After a change of the window and back, one can go on with no alert, and is dated by its first report, as it was before. Only the order of windows counts.
- Two tests of the rules knew a report by its old place, and failed for 13 minutes after the merge.

## Tallies between files
A second reader found that `ingest --more --wait` left the last 10 s of firings unreported, since only a sealed source made the cells report at once. The horizon now also counts as at rest while it waits for a source's next file.
`files/tallies-are-short-between-files.py` counted 112,001 of 200,000 attempts before, and all in 20 runs afterwards. 
## Tallies after a pause
A close that moved no horizon still started no round, and so no report: a pipe that paused and then broke off or closed with `--more`, and a quiet tap that was sealed. The script's cases `paused` and `paused cut` counted 112,001 of 200,000.

| Option | Verdict |
|---|---|
| A report with no step of time | Not built. The central cell has applied all before the horizon, and applies nothing from it on. |
| Report whenever a pipe is dry | Not built. A live pipe is dry in every round, so each probe would be a report again. |
| Control always keeps the horizon an instant short | Not built. It moves every horizon off the batches' grid. |
| A file or pipe promises an instant less until it closes | Chosen. It can still go on at its last frame's time. |
| Control adds an instant once the last source is sealed at the horizon | Chosen for sources that cannot close themselves. It is a command of its own, so earlier logs keep their effect. |
