# The day with a carrier's settings
[The earlier tables](where-the-time-goes.md) had no networks, feed or flow history. A carrier runs all three, so [the day](../testing/day/README.md) now has them. It also judges the records, and slows one ingress machine and one worker machine to a third of their speed.

## The first question
Written before any machine was borrowed. With those settings, and with admission and the history as they were redesigned since 0.7.0, does the day lose an honest frame or a record? In each phase, is the delay work, waiting or a tail?
One machine has no link or disk for each node, and can make a tenth of the load at most.

[The slice](a-slice-of-the-day.md) on ten machines rehearses it. The full size needs the 73 machines of the earlier tables and an archiver. A day of 600 s has every phase.

## The first slice (4c152b40)
    day.py --size 0.077 --taps 5 --seconds 400 --seed 2701101

Three keepers of 4 cores and 8 GiB of disk, three worker machines of 5, two of 6 for ingress, an archiver and a recorder, for 7 core-hours. **It lost frames that 0.7.0 had kept:** 70M were dropped, 1.7M honest ones were refused, and 1,422 of 8,696 attacks were missed.
Until the flood, alerts took a median of 0.4 s, and 6.9 s in the opening. From the flood on, the taps never caught up, so the faults' own delays are hidden.

| Found | Evidence |
|---|---|
| Any backlog made the gate after the spool decode every frame, for 15 minutes. | It took 400 ns a frame on the ring's thread. Taps were 11 s behind while workers were a quarter busy. |
| Tight disks made any surge pay, however small. | Honest DNS was refused as a flood for 90 s. |
| Tight disks held a repair to 1.15 times the traffic's pace. | The status said `disks_tight` with 4.0 of 7.8 GB used. Each keeper wrote 125 to 135 MB/s. |
| The keeper that came back from its power loss filled its disk. | All its replicas stopped with "No space left on device". |
| One worker machine had all shards in the opening. | 12 of the 15 worker cores were idle. |

## First table (4c152b40)
The full size, with seed 2701102, on 74 machines with 394 cores. We stopped it after 140 s and 37 core-hours, since **it had collapsed in the opening, with no flood and no fault.** 761M honest frames were refused and 103M dropped, and alerts were 65 s behind. 0.7.0, with the settings off, had been 5 s late there and lost nothing.

Times are seconds, and each cell of machines is half / 90% / the last. [The earlier tables](where-the-time-goes.md#how-the-limits-were-counted) say how the limits were counted. Shares are of all cores of ingress, keepers and workers, and the generator takes another 4%.

| Phase | Taps | Worker nodes | Saved | Limit | Computing | Sending and disks | Withheld; idle | What the last ones waited for |
|---|---|---|---|---|---|---|---|---|
| The opening, typical | 10.2 / 17.7 / 19.4 | 19.7 / 19.7 / 19.7 | **20.0** | 1.0 | 6% | 7% | 2%; 81% | Their own windows. Worker nodes stood at the horizon in 52% of the readings. |
| Seconds 40 to 60, typical | 47.1 / 47.6 / 49.7 | 49.9 / 49.9 / 50.0 | **50.3** | 0.03 | 11% | 9% | 4%; 73% | One ingress machine with no idle core, which held the horizon 78% of the time |

| Found | Evidence |
|---|---|
| **The hold measured its own window.** | Each tap sent one batch, waited 2 s for its save, and then sent the next. At second 3.5 all 64 concluded that the cluster could not manage them, while workers were 5% busy. |
| A burst that had ended passed for hopeless. | The flows open in 1.05 s, and the cut came 2.5 s later. |
| One slow ingress machine made the others refuse. | Their second cuts had a capacity of a thirtieth of the first's. |

No model had shown it, since a send is saved within 0.3 s on one machine. So the machines were waiting, and the cure was again coordination.

## The second question
Written before the machines were borrowed. The hold now opens while no stage has a queue, small surges neither pay nor are followed, and a pool spreads over all machines. Does the day get through its opening and its flood, and what do the faults cost then?
The slice runs beside it on machines of its own, since its three keepers show the disks' limits, and the full size does not.

## The second slice (e8176e43)
Seed 2701103. No frame was dropped, and the opening took 2.4 s. But 1.6M refused frames lay in runs that also refused honest DNS, and the run ended 66 s behind, so its last 1,034 attacks had not been named yet.

| Alerts | Median | Slowest | What bound them |
|---|---|---|---|
| The opening | 0.8 s | 2.4 s | |
| The pool doubles; the partitions double | 0.5 s; 0.4 s | 0.7 s | |
| The flood | 0.7 s | 3.6 s | It was let in for 15 s, until the disks were tight. |
| A tap is cut off: saved, from its return | 12.9 s | 25.1 s | The returned tap got 26 MB/s. Each keeper wrote 200 MB/s, which is its limit, and only 85 of those were journals. |
| A worker machine freezes, amid that repair. | 11.1 s | 16.8 s | The repair. The freeze added about 6 s. |
| A keeper loses power. | 4.9 s | 9.5 s | |
| Afterwards | 23.6 s | 67 s | The keeper that came back filled its disk, and all taps waited for it. |

## Second table (e8176e43)
Seed 2701104. We stopped it after 480 s, at 80 s behind, and both runs together cost 80 core-hours. The readings of the archiver, of one worker machine and of one ingress machine were too large for the fetch, and were lost. Its alerts were not judged.

**The opening lost nothing, and took 4.2 s.** The rest failed for three other reasons.

| From second | What happened | Why |
|---|---|---|
| 45 | 245M records were given up, with no fault. Their backlog of 2 to 3.7 GiB lay in every checkpoint, and made the disks tight. | One archiver was too few. Its link carried 170 MB/s, which is its limit, while half of its cores idled. The manual's sizing had no archivers. |
| 65 | Alerts fell 11 s behind before the flood, and 58M frames were dropped in it. | One ingress machine lost half of its time to its host. Its taps were behind already when the gate after the spool began to take their threads from the rings. |
| 385 | The repair turned into a pace of 0.7, and ten ingress machines took honest UDP for a flood. | One robbed worker machine paced all others for 68 s. Five others had been shunned by then, two of them in the opening, and no more could be. Four of them stood idle. |

## The third question
Written before the machines were borrowed. With denser checkpoints, a keeper that trims while it catches up, and lateness that blames only what has grown, does the slice keep its bounds? The full size waits for the last code, so the slice's ten machines suffice.

## The third slice (a09b2b72)
Seed 2701105. **All 8,699 attacks were named once, only the flood's frames were refused, none was dropped, and no record was given up.** One keeper lost as much time to its host as it used, for much of the first two minutes.

| Alerts | Median | Slowest | What bound them |
|---|---|---|---|
| The opening | 3.8 s | 5.3 s | One worker machine lost a core to its host, and was shunned at second 3. |
| The pool doubles; the partitions double | 0.8 s; 1.8 s | 1.1 s; 3.4 s | One journal was 1.3 s behind the others. |
| The flood | 1.4 s | 7.5 s | Its onset |
| A tap is cut off: saved, from its return | 6.2 s | 10.5 s | |
| A worker machine freezes. | | | It was the shunned one, so the step showed nothing. |
| A keeper loses power. | 5.2 s | 11.8 s | Its return, 25 s later |
| Two machines are slowed. | 1.6 s | 3.5 s | No tap lost a frame. |
| All other times | 0.6 s | 4.6 s | |

Each keeper wrote about 100 MB/s. The records counted 650 packets fewer than the 1,912M that were accepted, as the first slice's had counted 571 fewer.

## The last question
Written before the machines were borrowed. With the last code, and with three archivers on one bucket, does the full day lose no honest frame and no record, and how late is its slowest alert in a recovery?
The bucket is SeaweedFS on the archivers' disks and one more machine, since the day's records outgrow one disk. The slice runs beside it, once with this code and once with 0.7.0, since the hosts differ from hour to hour.

## The last slices (3b77f242)
Three ran at once, each on machines of its own. In both runs of this code all attacks were named once, only the flood's frames were refused, none was dropped, and no record was given up.
**0.7.0's run is no fair comparison:** its keepers lost about 2 cores to their hosts, and the others' 0.2. It ended 109 s behind, with 2,053 attacks not yet named. The first column is therefore an earlier run of 0.7.0 with the same settings.

| Slowest alert, s | 0.7.0, earlier | 0.7.0, seed 2701109 | Seed 2701107 | Seed 2701108 | Aim |
|---|---|---|---|---|---|
| The opening | 5.7 | 7.1 | 2.6 | 2.0 | 3 |
| The flood | 2.5 | 11.1 | 3.2 | 2.8 | |
| A tap is cut off: saved, from its return | 13.6 | 38.2 | 9.9 | **10.4** | 10 |
| The same: provisional | | 16.2 | **10.7** | **10.8** | 10 |
| A worker machine freezes. | 19.1 | 67.6 | 6.6 | 4.2 | 10 |
| A keeper loses power. | 12.1 | 109 | 4.9 | 6.0 | 10 |
| Two machines are slowed. | | 109 | 0.8 | 0.8 | |
| With no fault, outside the opening and the flood | 3.3 | 4.4 | **1.5** | 0.7 | 1 |
| A keeper's writes with no fault, MB/s | 125 | 119 | **88 to 99** | **91 to 99** | 85 |

Provisional alerts begin only after 10 s, by design. The 1.5 s came once, at second 390, and was not traced. The judge also counts alerts of up to 1.5 s in the second run's last quarter, which came 11 s after its keeper's return. The keeper's loss of power was real, and the frozen machine had shards in both.

The records lacked 598 and 594 of 1,906M packets. `seine detect --flows` lacks 14 of 66M at the same rate, and none of 25M at 1 Mpps, so the cluster is not the cause. We take it for unlike packets that pass for copies, since a packet is known by 12 bits, but did not prove it.

## Third run at full size (3b77f242)
Seed 2701106, all 600 s. All 12,981 attacks were named once, and no honest frame was lost. Alerts took up to 8.1 s in the opening, 7.3 s in the flood, 22.4 s from the taps' return, 26.0 s in the freeze, 13.7 s in the power loss and 16.7 s beside the slowed machines.
From second 190 the bucket was full, and 1,081M records were given up. Their backlog of 4 GiB kept the disks tight, and the repair then took four minutes. So **an archive that fails makes recovery slower,** though no alert waits for it directly.

## The same question again
Written before the run, on the same machines. The bucket of the run above filled at second 190 by our own mistake: three of its four disks were never used. So it says nothing of the records, and their backlog made the keepers' disks tight for all the faults.

## Last table (3b77f242)
Seed 2701110, all 600 s, on 77 machines with 408 cores. They had run before, so their memory was not fresh. The last slices and both runs cost 259 core-hours, and all runs on this page 390.

**All 12,979 attacks were named once, only the flood's 772M frames were refused, and none was dropped. But 65M of 1,682M records were given up, and recovery took over 14 s.** They are listed as a gap. PyArrow counted the others, since DuckDB could not read the bucket there.

| Phase | Taps | Worker nodes | Saved | Limit | Computing | Sending and disks | Withheld; idle | What the last ones waited for |
|---|---|---|---|---|---|---|---|---|
| Steady, typical | 0.42 / 0.44 / 0.45 | 0.64 / 0.68 / 0.81 | **0.91** | 0.03 | 8% | 12% | 4%; 73% | Rounds, and the reading's own 0.2 s |
| Last quarter, slowest 1% | 0.4 / 0.4 / 0.6 | 0.8 / 0.9 / 0.9 | **1.5** | 0.03 | | | | The store |
| The opening, slowest 1% | 0.4 / 0.4 / 3.6 | 4.3 / 4.8 / 4.8 | **6.0** | 1.0 | 11% | 16% | 5%; 65% | Three taps held the horizon in turn, while keepers wrote 4.1 GB/s. |
| Flood, slowest 1% | 6.8 / 7.7 / 11.1 | 11.5 / 11.6 / 11.8 | **12.3** | 0.03 | 15% | 14% | 3%; 64% | It was let in for over 11 s, and opened 70M flows. |
| Four taps are cut, slowest 1% | 0.5 / 0.5 / 30.7 | 32.7 / 33.2 / 33.3 | **34.2** | The cut, and 0.6 | 12% | 13% | 3%; 69% | The fault, and then a repair at about twice the traffic's pace |
| A worker machine freezes, slowest 1% | 14.5 / 16.5 / 19.1 | 19.5 / 19.7 / 20.6 | **20.0** | 1.7 | 7% | 9% | 3%; 78% | The taps, on tight disks. One ingress machine held the horizon 79% of the time. |
| A keeper loses power, slowest 1% | 1.1 / 1.1 / 2.1 | 2.5 / 2.5 / 3.5 | **3.5** | About 1 | | | | Elections |
| Two machines are slowed, typical | 0.4 / 0.5 / 0.5 | 0.6 / 0.8 / 1.2 | **1.1** | 0.03 | | | | The slowed worker machine, which lost its shards after 8 s. No tap lost a frame. |

In the last quarter Seine took 48 cores, or 780 ns a packet: 15.3 at ingress, 7.5 on keepers, 23.6 on workers and 1.9 for the archivers. The limit with the settings off is 4.2. [Performance](../docs/performance.md#the-worst-day) has the alerts' delays.

## What stands in the way
| What | The measurement | What to try |
|---|---|---|
| **Tight disks cost records.** | 4M were given up after the flood's onset, and 61M in the repair. The status said `disks_tight` both times, which cuts a backlog's bound to a sixteenth. That this was the cause is inferred. | Hold a repair to the archivers' pace, or keep a backlog out of checkpoints that can be replayed. |
| **A flood's onset is 7 to 12 s at this size.** | The workers can nearly take it, so its debt grows slowly. | The manual promises 8 s. |
| **Disks of 8 GiB stop the other taps in a cut.** | The median tap was 6 s behind in the cut and 13 s in the freeze. The manual asks for 32 GiB, which these machines do not have. | Fewer journal bytes. Before the gauges were packed they alone were 74 MB/s on the slice, so 85 needs a denser format. |
| Worker machines are shunned one after another. | Eight were in this run, of which one was slowed on purpose. Their threads are a quarter busy, so it cost no frame. | Tell the clearing of fresh memory from a host's theft. |
| A spool that is half full gives a missing tap up. | In the second table's run that cost one returning tap 174,282 frames, which were counted. This is inferred from the sources that opened anew and the spools' sizes. | It is as designed, and follows from the tight disks. |
