# The worst day
62 Mpps had never held whole: [builds before 0.4.0](real-machines.md#nine-minutes-at-the-peak-e54bf78-less-two-small-commits) were 4.8 s late in one run and missed 193 attacks in another.
[The day](../testing/day/README.md) adds growth, a flood and three faults to that peak. All frames were generated inside ingress, with their encrypted payloads cut, so no figure here includes capture.

## The question for real machines
Written before any were borrowed. One machine of 32 cores can make and take a tenth of the day at most. With default settings, does the whole day hold: 64 live taps, 100M flows and 10M forged SYNs a second,
through real networks and on disks of 8 GiB? If not, at which step does it stop, and what binds there?

The least cluster that we expect to show it has 65 machines.

| Machines | Cores each | Why so many |
|---|---|---|
| 16 for ingress | 6 | Making and taking 72 Mpps needs about 55 cores, and a tap must catch up after the cut. |
| 16 for workers | 8 | 120 workers at the default of one for each core, with one machine lost |
| 32 keepers | 4 | Their disks. We estimate 160 GB for three copies of journals, checkpoints and the store, and 42 GB more in the cut. |
| 1 for the recorder | 2 | |

## How the frames are made
| Option | Why or why not |
|---|---|
| `-r gen:` with a pace, as before | The generator shares the reader's thread, which limited the last runs, and a file has no spool. |
| `seine gen` into a pipe | A thread of its own, but still no spool. |
| veth pairs and real capture | Sending would cost more than all of Seine, and the kernel's stamps would replace the planned times. |
| **`-i gen:`**: a thread fills a ring a second ahead, and a frame can be read once the wall clock reaches its stamp | Chosen. All 64 taps take the path of a live tap, and a reader that falls behind loses frames. |

## Rehearsals (113f88ff)
A tenth of the size could not be rehearsed: builds kept the machine at a load of 90 to 150, and the cluster got under four cores. Both runs lasted 360 s, with four keepers on a RAM disk.

| Size | Result |
|---|---|
| 1/25, 64 taps | **Failed** for lack of CPU. Its two workers had 0.3 to 0.7 cores between them, and 45% of the frames were refused. |
| 1/100, 8 taps | **Held.** Its 7,816 alerts equalled the reference's, and none of 229M frames was refused. Healthy alerts took up to 0.44 s, provisional ones 10.1 s, and saved ones 4.8 s from the tap's return. The freeze cost 3.4 s, and the keeper 4.2 s. |

## First run: the flood ends it (113f88ff)
This was a day of 600 s at full size, to meet all steps sooner. We stopped it after 230 s, at a cost of 37 core-hours. The recorder's files were too large for the one fetch that we made,
so the alerts were never held against the planted list. The delays are from what we read during the run.

| Second | What happened | Slowest alert |
|---|---|---|
| 0 to 35 | The opening. The eight worker nodes were busy for 5 s, and the store for 5 s more. | 6.7 s |
| 35 to 75 | Steady. Two taps were 1.2 s behind, and the other 62 were 0.3 s behind. | 2.8 s |
| 75 to 156 | The pool doubled in 48 s, and the partitions went from 22 to 44 in 33 s. Nothing was refused. | 5.9 s |
| 165 to 180 | The whole flood was inspected, with workers about half busy. | |
| From 180 | The partitions lost their leaders over and over. By 228 s, 270M frames were refused, honest ones too. | Over 36 s |

Three causes were found.

- **One starved keeper made all alerts late.** Its host withheld 71% of the processor time that it asked for, and it led the journal of those two taps. It was never slow enough to hand over.
  [Now it is](what-a-keeper-can-know.md) (4d4c68c3). The median keeper lost 18% in that way.
- **Packing silenced the partitions' leaders.** At 12% of the memory, tables began to hand their keys to [typed rows](typed-rows.md). With 200 MB in each partition and dozens of forged sources in every /24,
  a turn could outlast an election. Each new leader then replayed the same work, and fell silent too. So the storm went on for 35 s, though the taps refused the flood from its third second on.
  A rehearsal cannot show this, since its sources are too few to crowd a /24, and its memory never fills so far.
- **Nothing refused a flood for the disks' sake.** This is from the rehearsal: scaled up, 54 s of flood would have taken 375 GB of the keepers' 250, long before memory was short.

| Try | Result |
|---|---|
| A burst of updates goes to other threads only. | A scene of the simulator failed: a keeper whose threads all have long jobs then applies nothing. |
| The replica's thread also takes one cell in each turn, and waits for no other thread (da96e5ec). | Kept, beside [cheaper packing](typed-rows.md) (fd221f57). |
| A flood is refused once a keeper's share of the state exceeds its free disk (082fa1e4). | Kept. Going by `disks_tight` alone would refuse a scan whenever something else had filled a disk. |

A model of one partition on the busy machine proved little. Before the first try, its worst lag was 0.4 and 3.7 s, with 1 and 3 changes of leader. With it, the lag was 2.0 and 1.5 s, with 3 and 6.

So the question stands for a second run, of the whole 20 minutes: do these changes carry the cluster through the flood, and what do the three faults cost at this size?

## Second run: the disks and one slow keeper end it (12902bc0)
The same shape on other machines, and the whole 20 minutes. We stopped it after 686 s, before the freeze and the power loss. With the trial of Reno below it cost 97 core-hours.

| Second | What happened | Median, slowest alert |
|---|---|---|
| 0 to 14 | The opening | 6.9, 8.8 s |
| To 330 | Steady | 1.2, 4.0 s |
| 150 to 217 | The pool doubled in 45 s, and the partitions in 22 s. | 1.4, 3.3 s |
| 330 to 450 | The flood was refused from 341 s on, with no storm of elections. It was let in again at 426 s, and refused at 434 s. | 2.1, 12.9 s |
| From 450 | A few taps fell 30 s behind, and shed honest frames. The cut came on top of that. | Up to 65 s |

Of the 13,582 attacks before 630 s, 683 were missed, and 36 of the 9,696 before 450 s. No decoy or other subject was named, and nothing twice.

| Cores: steady from 240 to 330 s; in the flood | Seine | Generator | Whole machines | Withheld by their hosts |
|---|---|---|---|---|
| Ingress | 19; 35 | 11; 13 | 33; 50 | 5; 4 |
| Keepers | 9; 21 | | 33; 49 | 17; 15 |
| Workers | 12; 18 | | 17; 23 | 4; 3 |

From outside, the hosts measured 35% of the median machine's cores at 125 s, and 52% in the flood, with 81% on the busiest. Most of a keeper's time goes to its virtual network and disk.

| Found | Evidence | What was done |
|---|---|---|
| **Layers filled the disks.** | Once the flows' history was a third of a checkpoint, the vaults grew from 7 to 31 GB in each copy, for 7 to 10 GB of checkpoints. From 351 s on the disks were tight, so checkpoints ran without a pause. | Checkpoints are whole wherever layers would make the disks tight. |
| **A flood's backlog cost honest frames.** | The cluster was 12.9 s behind at 355 s, on forged SYNs from before 341 s. Three seconds of shedding then cost 30 attacks, though the lag was gone 7 s later. | That backlog counts as 3 s. A scene of the simulator sheds without this, and not with it. A source that has none of the flood does not know of it. |
| **A slow keeper again kept its journal.** | Its host withheld 55% of its time. Its writes took 5 ms, so the new handover did not fire. Its links were the limit: each follower got about 30 MB/s. | See [what a keeper can know](what-a-keeper-can-know.md). |
| Six logins that follow a guesser's last failure by a few milliseconds were not named, and two ACK scans were named up to 1.1 s late. | The machines' clocks differed by up to 47 ms. Each generator follows its own machine's, so the login can really come before the failure. We did not replay it to make sure. | The next run keeps the clocks together. |
| A flood that goes on is let in again after 30 s of calm. | Alerts then took 9.6 s. | Nothing. A wrong suspect needs that way back. |

**A wrong guess.** The machines use BBR, whose window looked too small for round trips that vary from 1 to 90 ms. With Reno on the same machines and seed, the slowest alert from 20 to 110 s took 4.3 s, against 2.7 s.

That leaves a question for one more run: does the day hold with these changes, and with 64 keepers? Those give each tap a journal, as the manual advises, and halve what each keeper's links and disk must carry.

## Third run: the scheduler ends it (5cba2786 with d0785ebc)
97 machines, of which 64 were keepers of three cores, with the clocks kept together. We stopped it after 305 s, at a cost of 54 core-hours. No frame had been refused, but alerts had taken up to 107 s.

The hosts withheld about a quarter of the median machine's time, and 60% of one worker machine's. In the opening, control lost its leader twice, and a worker node was presumed lost.
All of its 137 shards went to one node, which later had 437 of the 1,024. Nodes then lost their shards five times for standing still, and some shards had no checkpoint for 200 s, so each move replayed from the start.

Shards were weighed by the packets that they had applied in the last half second. So the node that was furthest behind seemed to have the most room. They are now weighed by their packets in a second of packet time.
That cause is from the record of the status and from the code, and a unit test has it. No scene of the simulator does.

Twice the keepers gained nothing that we could see, and each round has twice the calls. Meanwhile da96e5ec turned out to slow repairs where transfer pieces are tiny, and six scenes that we had not run failed. Cells are now lent only for 4,096 updates or more.

The last question is the first, on 40 keepers: how far does the day get with all of these changes? The freeze, the power loss and the last five minutes have not been seen at this size.

## Fourth run: all 20 minutes, and 72 attacks missed (1b910fae)
73 machines, with 40 keepers and the clocks kept together, for 161 core-hours. The hosts withheld less than in the other runs:
11 cores from the keepers, against 17 in the second. So we cannot say how much of the gain is the changes' and how much the machines'. No login was missed, which speaks for the clocks as the earlier cause.

**The day did not hold.** Of 25,928 attacks, 72 were missed and 2 had another time. All were lost in two seconds after the flood, in which 38M honest frames were refused. No decoy was named,
nothing was doubled, and each of the 74,500M accepted packets was applied once. Of the flood's 1,800M frames, 70% were refused.

| Alerts | Median | Slowest | Allowed |
|---|---|---|---|
| While the flows open | 5.4 s | 7.4 s | 1 s |
| While the pool doubles in 21 s, and the partitions in 10 s | 1.1 s; 0.7 s | 1.7 s | 1 s |
| In the flood | 2.4 s | 14.8 s, and 15.1 s just after it | 1 s |
| Four taps are cut off for 30 s: provisional | 1.7 s | 11.5 s | 14 s |
| The same: saved, from the taps' return | 14.0 s | 21.0 s | 14 s |
| A worker machine freezes. | 0.7 s | 5.4 s | 14 s |
| A keeper loses power. | 0.6 s | 2.0 s | 14 s |
| The last five minutes | 0.5 s | 1.3 s, and 1% took over 1 s | 1 s |

| In the last five minutes | Seine's cores | Whole machines' cores | Memory | Its growth |
|---|---|---|---|---|
| Ingress | 16.8, and 9.4 for the generator | 28.7 | 37 GiB | 1% |
| Keepers | 7.8 | 33.6, mostly for their virtual networks and disks | 42 GiB, and 111 GiB of disk | None |
| Workers | 8.5 | 13.4 | 39 GiB | 2% |

Measured from outside, the median machine used 32% of its cores, and 47% in the flood, when the busiest used 73%.

In the flood, Seine took 27.5 cores at ingress, 22.0 on keepers and 15.5 on workers. Their whole machines took 41, 57 and 22.

**Where it stops.**
- **A flood that ends while it is let in.** It was refused at about 347 s and 412 s, and let in again at 389 s and 498 s. At 510 s it ended by itself, when only four taps had refused it again.
  So the others did not excuse its backlog. They were 15 s behind at 526 s, and 60 of them shed 38M honest frames from 524 s on. At 528 s the lag was 0.8 s. All 72 missed attacks fall between 524 and 560 s.
- **The opening.** 40M flows in one second are [more work](opening-flows.md) than 60 workers can do in two.
- **The repair.** It ran at about twice the pace of the traffic, so 30 s of waiting took 35 s to work off. Provisional alerts went on meanwhile.
- **Slow machines.** Outside those phases, single journals lagged at times, and alerts then took up to 2.5 s.

**Left to try.** Never let a flood in again while it is as strong as when it overloaded the cluster, or let it in on one tap at a time. Excuse a backlog for a flood that the census has seen in it, refused or not.
Blame a flood at a lag of 1 s, where it is now 3 s.

The judge called all refused frames honest, because it looked for a receipt's floods in the wrong place. No rehearsal had refused a flood. The count above is from the receipts themselves.

## Not run
A rehearsal at a tenth of the size, and so any comparison with the reference above a hundredth. [Checkpoints of 40M flows on one shared disk](opening-flows.md) were tried only at a fifth of that size.
