# Where the time goes
## The question for real machines
Written before any were borrowed. One machine can make and take a tenth of [the day](../testing/day/README.md) at most, and has no links or disks of its own for each node.
At the full 62 Mpps, is an alert's delay work, waiting or a tail, in each phase? That decides what to speed up.

The least cluster that has carried this load is that of [the fourth run](worst-day.md): 73 machines with 388 cores. A day of 600 s has every phase at full size, for half the cost.

## First table (faf34aa5)
One run, with seed 20270110, for 86 core-hours. The frames were generated inside ingress with cut payloads, so capture is not in it. The machines were shared and virtual, and their clocks agreed within 1 ms in 99% of the readings.
Seine streams, so a phase has no end of its own. `day.py breakdown` instead asks how long after a *moment* of packet time each machine had passed it. It reads the status every 0.2 s, which adds about 0.2 s to each time.

**All 12,977 attacks were named once, and nothing else.** Of 37,933M frames, 805M were refused, all of them to or from the flood's victim. The day did not hold, for its delays.

Times are seconds. Each cell of machines is half / 90% / the last. Shares are of all cores of ingress, keepers and workers, over the whole phase.

| Phase | Taps | Worker nodes | Saved | Limit | Computing | Sending and disks | Withheld; idle | What the last ones waited for |
|---|---|---|---|---|---|---|---|---|
| Steady, typical | 0.43 / 0.45 / 0.50 | 0.68 / 0.70 / 0.75 | **0.98** | 0.03 | 9% | 12% | 6%; 71% | Timers. Nobody is busy, and the tails are 0.05 s. |
| Steady, slowest 1% | 0.39 / 0.42 / 0.49 | 0.64 / 0.69 / 0.73 | **3.0** | 0.03 | | | | The store alone, four times in 150 s. The status does not say which partition. |
| 40M flows open, slowest 1% | 3.1 / 3.1 / 3.1 | 3.7 / 4.1 / 4.3 | **5.4** | 1.0 | 12% | 16% | 4%; 65% | More work: 2 GB of journal in a second, which all taps wait for alike. Half the worker machines had no shard yet. |
| The pool doubles, slowest 1% | 0.5 / 0.5 / 1.1 | 1.5 / 2.1 / 2.1 | **2.4** | 0.03 | 9% | 13% | 5%; 71% | One tap, and the nodes that were loading shards |
| Flood, slowest 1% | 1.6 / 2.5 / 3.5 | 6.2 / 6.7 / 7.3 | **9.1** | 0.03 | 15% | 13% | 5%; 64% | The flood was let in for 7 s. Later one tap held the horizon 42% of the time. |
| Four taps are cut for 31 s, slowest 1% | 23.9 / 24.1 / 24.9 | 25.1 / 25.3 / 26.6 | **38.9** | The cut, and 0.6 | 17% | 11% | 4%; 66% | A fault, and then the store. See below. |
| A worker machine freezes, slowest 1% | 0.4 / 0.5 / 0.5 | 0.6 / 0.6 / 8.3 | **8.9** | 1.7 | 8% | 12% | 5%; 71% | One idle machine, which took 4 s to load all 74 of its shards, and 3 s to replay them |
| A keeper loses power, slowest 1% | 0.8 / 0.8 / 1.0 | 1.2 / 1.3 / 1.6 | **2.7** | About 1 | 9% | 11% | 4%; 73% | Elections, and two partitions' replays |

The generator takes the other 3%. Worker nodes stood at the horizon, waiting for taps, in 6% of the steady readings and 76% of those in the cut.

| Steady cores, at 62 Mpps | Computing | Seine's system calls | The machines' virtual links and disks | Limit | MB/s sent; written |
|---|---|---|---|---|---|
| Ingress | 15.6 | 1.9 | 2.5 | 2.4 | 689; 65 |
| Keepers | 7.7 | 3.8 | 30.0 | 0.9 | 3,248; 3,346 |
| Workers | 11.5 | 0.7 | 5.5 | 0.9 | 703; 19 |

Seine took 41 cores, or 665 ns a packet, which is ten times the limit. The median keeper's disk wrote 93 MB/s, and the disks were busy a quarter of the time.

### How the limits were counted
- **An alert's delay:** five commits and five calls follow each other, at a round trip of 2 ms and a sync of 1 ms. Batches of 200 ms are a choice, which saves CPU.
- **The opening:** three copies of 2 GB, at the 6 GB/s that the 40 disks took in the repair.
- **The cut:** only the four taps' 1.3 GB need be written after their return. If everything waits, as here, 21 GB take 11 s at that speed, and 22 s beside new traffic.
- **The freeze:** the 1.5 s until a node counts as lost, and a fifteenth of 7 GB of checkpoints over 14 links, at 150 MB/s each.
- **Cores:** 38 ns a packet at ingress, 14 on keepers and 15 on workers. These are estimates, by the formulas of [`testing/roofline`](../testing/roofline/README.md), for a carrier's mix with whole frames.

### What it says to do
The machines were two thirds idle in every phase. So at this size **cheaper code saves machines, and only other coordination saves time.**

| Found | Evidence | Cure |
|---|---|---|
| **Rule work on the keepers' threads ended the provisional alerts.** | The partitions had 59 elections in the cut, and the scout never left its first moment. So the other 60 taps spooled, and no alert came for 34 s. | No replica's thread computes. |
| **The scout slowed the repair fourfold.** | Beside it the store gained 15 s of packet time in 19 s. Once it was dropped, 17 s in 4. | The exact run comes first. |
| **A lost node's shards all went to one empty machine.** | It was level 7 s after the move, while 14 others were four fifths idle. | Spread a recovery over all nodes, and even out later. |
| **The store has a tail of 2 s with no fault.** | 18% of the steady alerts took over 1 s. Keepers' profiles are led by `Page::find` and `pack`, for the flood's keys. | Images and packing off the path of updates |
| **A flood is refused only after it has done harm,** and refusing is dear. | Ingress took 14 cores more for 10 Mpps that it mostly refused. On workers the top function was `BlindSpots::excuse`. | A grant, and a cheaper gate |
| **Bytes cost more than code.** | Keepers' machines spent 30 cores on moving 3.3 GB/s, of which 2.1 are journals. | Fewer bytes of checkpoints and images |
| **Half of a typical delay is spent before the horizon.** | 0.3 s, after the reading's own delay | Longer rounds have no room at this size. |

For its first half minute the status also said `replies_unseen`, though both directions were mirrored. The flows began in mid-stream, and a download whose first four packets were its server's counted as a client with no replies. At a thousandth of the size those were 30,591 of the first 38,358 contacts, and they now count for nothing.

The rehearsal could not found its cluster, since it put `--dir` before `found`. No test runs it.

## The second question
Written before the machines were borrowed. Since the first table, rule work has left the keepers' threads and floods have a grant. Neither has run at full size, and one machine cannot make the flood or the repair.
Do provisional alerts now come in the cut, is the store's tail gone, and what binds at the opening and at the flood's onset? The cluster and the day are those of the first table.

## Second table (a6c39c89)
One run, with seed 20270111, for 86 core-hours. **It was far worse than the first.** 3,690M frames that may have been honest were refused, 148M were dropped, and 2,623 of 12,980 attacks were missed. Three subjects were named that were not planted.

The machines were worse too. Their hosts withheld 57 cores in the last quarter, against 23 before. One ingress machine took 2.7 cores for what cost the others 1.5, and lost 3 more to its host, so its four taps never kept up after the flood began.
So the delays cannot be compared with the first table's. What the run shows is how Seine fails beside one slow machine.

| Phase | Taps | Worker nodes | Saved | What the last ones waited for |
|---|---|---|---|---|
| 40M flows open, slowest 1% | 3.4 / 7.1 / 11.4 | 14.1 / 14.7 / 17.1 | **17.9** | Half of a worker's samples were the kernel clearing fresh pages. Then workers were under half busy, 8 s behind, and shards moved. |
| The pool doubles, slowest 1% | 0.6 / 1.5 / 4.4 | 5.1 / 6.0 / 7.2 | **8.0** | The moves took 62 s, against 20. |
| Flood, typical | 9.5 / 11.0 / 14.9 | 15.1 / 15.4 / 16.0 | **16.1** | The slow ingress machine |
| Last quarter, typical | 11.4 / 11.8 / 13.9 | 14.1 / 14.3 / 14.8 | **15.3** | The same |

| Found | Evidence |
|---|---|
| **One slow tap made all 64 refuse.** | For 50 s the other taps were 0.3 s behind and refused nearly all frames, while workers were a third busy. The lag that the slow tap caused was taken for an overload. |
| **Partial refusals made blind spots dear.** | Each tap's receipt had about 740 entries. `BlindSpots::advance` took over half of a worker's samples in the flood. |
| **Refusing doubled the cost of ingress,** which is what pushed the slow machine over. | `Permit::judge`, `Refusals::note` and a second decoding |
| **An honest opening was refused.** | From second 18, though the backlog had been shrinking |
| **Shards moved nearly all day.** | A backlog makes nodes unevenly busy, and each then passed for slow. One node ended with a third of another's traffic. |
| **Runners did what they were for.** | Keepers computed on 3.7 cores, against 7.7, and provisional alerts came in the cut, 2 s later than the taps' own lag. |
| **A worker node ran its rounds on one of its eight threads.** | It shared them only when half busy. A round of 200 ms of traffic then takes up to 100 ms, and checkpoints come on top. |

## The third question
Written before the machines were borrowed. All that the second table found has been worked on, but for the opening. Does the day now lose no honest frame, also beside slow machines, and what is left of the delays?
The cluster is the same, and the day again has 600 s, since the opening will still be late and a whole day could not hold.

## Third table (a4a1505b)
One run, with seed 20270115, for 86 core-hours. **All 12,980 attacks were named once, no frame was dropped, and only the flood's were refused.** The day still failed on delay in every phase but the power loss.
The hosts withheld 40 cores, between the first run's 23 and the second's 57, and no ingress machine was as slow as the second's worst. So this run does not show that the slow tap's fault is mended.

| Phase | Taps | Worker nodes | Saved | First table's saved |
|---|---|---|---|---|
| Last quarter, typical | 0.59 / 0.61 / 0.63 | 0.86 / 0.87 / 0.92 | **1.35** | 0.98 |
| Last quarter, slowest 1% | 0.7 / 0.7 / 2.1 | 2.5 / 2.5 / 2.8 | **3.9** | 3.0 |
| 40M flows open, slowest 1% | 2.5 / 2.8 / 3.4 | 4.6 / 4.6 / 5.3 | **7.6** | 5.4 |
| The pool doubles, slowest 1% | 0.9 / 0.9 / 2.3 | 2.3 / 2.3 / 2.3 | **3.5** | 2.4 |
| Flood, slowest 1% | 0.7 / 1.0 / 3.5 | 3.9 / 4.0 / 4.0 | **5.0** | 9.1 |
| Four taps are cut, slowest 1% | 0.6 / 0.6 / 30.3 | 33.3 / 34.6 / 35.2 | **38.7** | 38.9 |
| A worker machine freezes, slowest 1% | 1.0 / 2.3 / 4.2 | 5.2 / 5.2 / 6.0 | **16.2** | 8.9 |
| A keeper loses power, slowest 1% | 1.3 / 1.3 / 2.3 | 2.6 / 2.9 / 3.9 | **5.2** | 2.7 |

Seine took 35 cores, or 560 ns a packet, against 665. The machines were again two thirds idle.

| Found | Evidence | What to try |
|---|---|---|
| **A frozen worker machine now costs the store 10 s more than the shards.** | The last worker was level after 6 s, and the store after 16. Before bands ran on workers the whole took 9 s. | More frequent images, or a second runner for a long replay |
| **The store's part of a typical delay grew** from 0.23 s to 0.43 s. | The table. The hosts differ, so this is no proof against runners. | Time each hop from report to alert. |
| **Steady tails now begin at one tap.** | In the slowest 1%, the last tap was 1.5 s behind the others, and a different one each time. The logs have 441 lines on leadership. | Find whether those are journals' disks, or leads that crowded keepers hand over. |
| **The scout fell 11 s behind in the cut,** and the other taps spooled. | Workers were a third busy. | Its copy of 14 GB needs fresh memory, as the opening does. |
| **The repair was taken for a stuck node.** | One node was put out of the pool 20 s after the taps' return, and shards were still moving at the freeze. | |
| **The opening is unchanged.** | Taps were 3 s behind, with the keepers writing 2.6 GB/s. | Fewer bytes for a new flow |
| **Swapping slow machines had little to work with.** | Nodes were found to lag five times, and there was one spare. | More spares |

The third table's alerts took a median of 1.0 s, and up to 10.1 s with no fault. The slowest took 7.4 s in the opening, 4.2 s in the flood, 23.0 s as provisional ones, 19.8 s from the taps' return and 18.7 s in the freeze.

## Fourth table (940bbfd3)
[Three more runs](robbed-machines.md) followed, of which this is the last. **All 12,977 attacks were named once, and only the flood's frames were refused.** Its hosts were about as calm as the first table's, so that one is the fair comparison.

| Phase | Taps | Worker nodes | Saved | First table's saved |
|---|---|---|---|---|
| Last quarter, typical | 0.40 / 0.40 / 0.41 | 0.66 / 0.66 / 0.67 | **0.69** | 0.98 |
| Last quarter, slowest 1% | 0.6 / 0.6 / 0.6 | 0.7 / 0.8 / 0.8 | **1.4** | 3.0 |
| 40M flows open, slowest 1% | 3.0 / 3.0 / 3.0 | 3.5 / 3.5 / 4.0 | **5.1** | 5.4 |
| The pool doubles, slowest 1% | 0.7 / 0.7 / 0.7 | 0.7 / 1.3 / replaying | **1.9** | 2.4 |
| Flood, slowest 1% | 0.9 / 0.9 / 0.9 | 0.9 / 1.4 / 1.4 | **1.8** | 9.1 |
| Four taps are cut, slowest 1% | 0.5 / 0.6 / 30.5 | 33.8 / 35.1 / 35.3 | **35.9** | 38.9 |
| A worker machine freezes, slowest 1% | 0.3 / 0.3 / 0.3 | 0.6 / 0.6 / 5.8 | **6.6** | 8.9 |
| A keeper loses power, slowest 1% | 1.8 / 1.8 / 1.8 | 2.7 / 2.7 / 2.7 | **3.1** | 2.7 |

Seine took 28 cores, or 450 ns a packet, against 665.

| What binds | Evidence | What to try |
|---|---|---|
| The opening: all taps wait alike for the journals. | They were 3 s behind, and the rest took 2 s. | Fewer bytes for a new flow |
| The repair: it ends 26 s after the taps' return. | The last worker node was typically 8 s behind the median one in the cut, and two were shunned in it. | Keep the slowest node from pacing a repair |
| The last hundredth of steady alerts | The store was 0.5 s behind the last worker node. | Not traced |

The whole 20 minutes, the rehearsal at a twentieth, and the models of 300 Mpps were not run.

## The first table's alerts
| Alerts | Median | Slowest | Allowed |
|---|---|---|---|
| While the flows open | 3.3 s | 5.2 s | 1 s |
| While the pool doubles in 20 s, and the partitions in 15 s | 0.9 s; 0.7 s | 2.2 s | 1 s |
| In the flood | 1.0 s | 8.8 s | 1 s |
| Four taps are cut off for 31 s: provisional | 28.6 s | 34.6 s | 14 s |
| The same: saved, from the taps' return | 22.7 s | 26.6 s | 14 s |
| A worker machine freezes. | 2.6 s | 9.0 s | 14 s |
| A keeper loses power. | 0.7 s | 3.7 s | 14 s |
| The last quarter | 0.7 s | 3.0 s, and 18% took over 1 s | 1 s |

| In the last quarter | Seine's cores | Whole machines' cores | Memory |
|---|---|---|---|
| Ingress | 17.6, and 10.1 for the generator | 30.2 | 23 GiB |
| Keepers | 11.6 | 41.3, mostly for their virtual networks and disks | 41 GiB, and 132 GiB of disk |
| Workers | 12.1 | 17.6 | 39 GiB |
