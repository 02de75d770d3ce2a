# A burst of alerts took a keeper past its memory
**Found by** the check under load.

**How it showed.** A file of 28 MB with 400,000 alerts took a keeper to 866 MiB of 512.

**Cause.** The central partition made alerts as fast as updates came, however few the log had taken. Saved ones stayed behind any tally that waited, and a standby or a replay held all since the last image.

**Fix.** A leader applies nothing while 8,192 outputs are unsaved. Saved alerts are dropped at once, on followers by what control says is saved. The same file now peaks at 210 MiB.

**Test.** `saved_alerts_are_not_held_behind_a_tally_that_waits` and `a_leader_with_too_much_unsaved_output_…`.

## Its incidents (J68)
**How it showed.** 480,000 actors took every keeper past a limit of 256 MiB.

**Cause.** An incident took about 500 bytes, in a tree and several allocations. To drop incidents by a keeper's limit was rejected: replicas must agree, and 500,000 are promised.

**Fix.** Incidents and own addresses lie packed by id, about 30 to an allocation, and one is unpacked to be read or changed. Control sets 200 bytes aside for each, which includes snapshots.

**Cost.** Measured once with that script: the keepers peak at 143 MiB, and at 234 MiB on the one that also leads the partitions. A listing now unpacks every incident, in steps of half as many.

**What is left.** They are still not bounded by the limit, so the most incidents do not fit in much under 256 MiB. With a million actors and a retention of 100,000, a whole snapshot waits beside them: the keepers peaked at 180 MiB, and the partitions' leader at 265.

**Test.** `the_most_incidents_fit_in_what_is_set_aside_for_them`.

A later heap profile of 500,000 incidents showed 42 MiB of records and a waiting snapshot of 25. With own addresses, keys and buffers a follower takes about 145 MiB.
[Smaller peaks](accepted-work-passes-memory.md) made them fit in 256 MiB beside a file at full speed. For 128 MiB they would have to be on disk.

## A keeper that is too small for them
At 128 MiB the keepers passed their limit in silence, once there were about 100,000 incidents.

| Option | Verdict |
|---|---|
| Refuse a keeper's `--memory` under 256 MiB | It would stop every small cluster at its upgrade, though few ever have so many incidents. |
| Keep fewer incidents on small keepers | It drops the analysts' marks, and the log's index grows all the same. |
| **Refuse frames once the incidents outgrow a keeper** | Chosen. That is how all other full memory is treated. The keeper warns as it starts, and the status names the size that ends it. |

The alert log's leader reports how many incidents it has, since the number of alerts would stop a small cluster with few actors. They may take a sixth of a small keeper's memory.
The first try refused a file one second of packet time at a time, to let state expire, and took over 20 s for each small file. Incidents do not expire, so the second left that wait out.
It still refused by groups of address pairs, and in 3 of 10 runs the worker nodes took 105 to 132 MiB instead of 38, probably for those blind spots. A file is now refused whole.

**Test.** `overload/many-alerts-* incidents small`.

## The workers' blind spots
**How it showed.** `incidents small` failed once in CI, and then in 1 of 28 runs beside itself, with the *worker nodes* at 129 MiB instead of 38. The guess above, that refusing by groups was to blame, was only half right.

**Cause.** Refusals over 0.1 s apart each leave a blind spot. The script's frames lie just 0.1 s apart, so the rounding of its start time decided between one spot and thousands.
Refused frames use no credit, so one batch had them all. A worker node then copied each spot to each of its 128 shards, twice, and kept the room. 40,000 frames at 5 a second took it to 1,056 MiB, and a keeper to 131.

| Option | Verdict |
|---|---|
| Join all refusals with no accepted frame between them | One spot, but it also withholds other sources' misses in every gap of a small loss. |
| Count the spots towards a batch's size | The journal would still hold 100 bytes for each refused frame until its trim, with no credit to stop that. |
| **Beyond 1,024 spots in a batch, the last one grows** | Chosen. Only a batch that refuses over 100 s of scattered frames withholds more than before, and the receipt has the same spots. |
| **Shards share a pull's spots, and give the room back** | Chosen too, since 1,024 spots would still take 26 MiB. |

The same file now leaves the worker nodes at 38 MiB.

**Tests.** `overload/sparse-refusals-*`, which fails every time without the fix, and `scattered_refusals_leave_few_spots_…`.

With files that come faster, the keeper that leads the log peaked at 115 to 126 MiB of 128 in 20 runs, which is too close. The incidents now get an eighth of a small keeper instead of a sixth.
That alone gave 104 to 119 MiB, since control heard of the incidents only once a second, and one or two more files got in. The log now also tells of each further MiB at once: 107 to 112 MiB in 20 runs.
