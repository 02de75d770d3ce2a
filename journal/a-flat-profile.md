# What a flat profile still gave
**Problem.** The cluster was to take 268, 655 and 2,140 ns a packet on the three mixes, and [took 420, 816 and 3,498](cost-with-compiled-plans.md). **The changes here take off a few percent, so the aim is still missed.**

**How it was measured.** `perf` sampled whole runs of `seine bench --pace max` on six cores of a virtual AMD EPYC, whose load was 60 to 370 on 32 cores. It has no counter of instructions.
Whole runs of one build differed by up to a tenth, and by half as the load moved. So each gain is the time of the functions that it touches, from one profile of each build unless it says otherwise, with no LTO.

| Mix | `seine gen …,taps=4,cut` |
|---|---|
| Default | `seed=7601,rate=2M,seconds=5` |
| Carrier | `seed=7602,rate=1M,seconds=10,carrier` |
| Scans | `seed=7603,rate=300k,seconds=20,carrier,alerts=3000` |

The first two are under half as long as the published ones, so costs that come once weigh twice as much.

## Where it goes
These are of 9f7cb68f's release build, in ns a packet.

| Stage | Default | Carrier | Scans |
|---|---|---|---|
| Ingress, with the reader of alerts | 190 | 214 | 361 |
| Shards and their nodes | 124 | 354 | 1,466 |
| Cells | 37 | 105 | 631 |
| Keepers, with the central partition and the index of alerts | 53 | 82 | 614 |
| The kernel, for all of those | 216 | 193 | 690 |
| In all, under `perf` | 620 | 948 | 3,761 |

- **The kernel is the largest single cause,** and about half of it is fresh memory. The default mix touches about 800 MB for a journal of 92. A fresh huge page took about 2.4 ns a byte, since this machine's host had taken it back.
- **Only one function of Seine's has over a fortieth of any mix.** That is ingress's `put`, at 30 to 45 ns, much of which waits for its tables and its 256 slices.
- **Alerts are a seventh of Scans,** about 90 µs each. One is decoded six times, and three keepers index it. About 100 ns of ingress's figure there is the benchmark's own check, which writes each alert as EVE and parses that.
- **An update costs about 2 µs from end to end.** Half is its rules, and the rest is moving it and as many bytes of images.

## Each change
| Change | Carrier | Scans |
|---|---|---|
| A plan is hashed once, and planning uses no SipHash. Each thread had hashed a whole plan twice for every case. This cost comes once for each process. | 18 to 10 | 53 to 35 |
| A cell deals its updates into slots of time, and merges later reports only as far as they overlap. | 6 to 3 | 36 to 16 |
| A leader finds an update's cell and length by a mask, and reads no place. | 6 to 5 | 26 to 17 |
| A batch's last bytes take no huge page, a leader opens eight slices at a time, and large messages are measured before they are packed. These were timed together, as fresh pages and copies on nodes. | 211 to 144, but such pages vary that much by themselves | 406 to 360 |
| Each thread keeps the last seven small blocks of each size that it freed. mimalloc's own had left the cache by their turn. | 30 to 17 | 274 to 246 |
| Ingress's tables of tuples lie on one huge page. Two runs each. | Their loading 9.4, 10.3 to 4.8, 4.4. The columns and `put` 132, 128 to 120, 119. | Not timed |
| The walk loads a repeated tuple ahead. Two runs each. | 23, 26 to 25, 20, which is hardly more than noise | Not timed |

The second and third were timed in a build that also had the change of `dns_tunnel` below, and so a seventh to a fifth fewer updates. That much of their gain is not their own.

## Packing that never ended
On real machines, packing took about a third of a worker node's CPU 200 s after a flood, with four fifths of its room free. An owner that had rows went on until state fell under 15% of the room, and ordinary traffic held it above that.

Now each shard and cell packs from a fullness of its own on, between 25% and 45%, and not below it. A sweep also no longer divides out each table's share of the rows, only to learn whether it has any.

The model is `gen:seed=7604,rate=30k,seconds=75,carrier,cut,taps=1,flood=40k,flood_until=30`, paced, on one worker and 32 shards. The builds ran side by side, and the new one began between 25% and 55%. All alerts were the reference's.

| `--memory` | Workers before, ns a packet | After |
|---|---|---|
| 1200MiB | 2,278 | 2,132 |
| 600MiB | 3,194, 2,558, 3,126, 2,961 | 2,999, 3,048, 2,816, 2,962 |
| 400MiB | 3,467 | 3,156 |

So the model shows little, since its flood's keys still fill the memory when it ends. At 600MiB, two runs before and one after refused some of the flood. One run after had an alert of 5.5 s, where the others took 1.0 to 2.9.
That was not traced, but bands begin to move at half, so the range now ends before it. The case on real machines was not run again.

## Measured, and not kept
| Idea | Result |
|---|---|
| `dns_tunnel` counts a plain name before its verdict, which keeps `plain_names` on the shard. | Updates fell from 0.093 to 0.080 a packet on Carrier, and from 0.395 to 0.315 on Scans. The cluster gained 1 to 2%, since the look-up only moves. But a shard then has 179 bytes for each flow instead of 171, and a corner of the rule changes. |
| The whole heap on huge pages from 16 MiB on | Side by side: 1,188 to 1,186 on Carrier, 670 to 657 on Default, and 4,360 to 4,274 on Scans. Only ingress gained in each, by 10 to 19, which led to its tables. |
| `batch_bytes` of 2 MB, and of 1 MB | Default 623 to 598 and 609, and Carrier 1,035 to 939 and 1,199, all within the noise. Carrier's journal grew from 14.8 bytes a packet to 15.4 and 16.5. |

## What is left
| Idea | Estimate |
|---|---|
| A build that is guided by a profile | A tenth or more, as is usual for such flat code. Not tried: the profile would have to be made anew for each commit, since `cargo build` cannot make it. |
| Alerts pass the log's leader and its readers as packed bytes | 50 to 100 ns of Scans |
| Workers envelope their reports, so that keepers neither copy nor encrypt them | 70 ns of Scans |
| Half as many bytes of images | 50 ns of Scans, for twice the replay |

None of those reaches the aim, which needs fewer events or fewer tables for each.
