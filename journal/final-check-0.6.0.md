# The final check of 0.6.0
**With real processes, no saved alert was lost or doubled, no accepted packet counted twice, and live upgrades from 0.5.0 lost no frame. About one fresh seed in 2,000 fails, and some of those lose frames or give a wrong answer.**

A model that wrote none of the product's code ran this check. The final code is 0ef78594, built with the profile `sim`, which has no LTO. Up to five clusters shared four cores of a busy machine,
with their data in memory. Each ran for one to two minutes, mostly at 1 to 45 kpps. A seed fixes the traffic and the draw of faults, but not their timing.

## The promises
| Promise | Checked by | With real processes |
|---|---|---|
| The reference's alerts, field for field, and no other | `detect` on tcpdump's capture. Across an upgrade, only rules and subjects are compared. | Held |
| One log with no hole or repeat, at every reader | A follower, the forwarder and each keeper's API | Held |
| Each accepted packet counts once | Numbered frames, tallied on workers and in the store | Held |
| 2 s, or 15 s in recovery | The follower's clock. After an outage it counts from the end. | Held: 1.3 s and 13.3 s |
| Every other frame is counted | The sender's counts, through crashes and a full disk | Held |
| Honest hosts are not named for lost frames | Hosts whose answers pass another tap | Held |
| A missing tap loses nothing. Provisional alerts come within 15 s, and each is settled. | `wait_and_repair` | Held |
| A flood costs only itself, and nodes keep to `--memory` | `forged_flood`, which reads the peak of each node's last process | Held |
| Reshapes and rescales end through faults | `operations` | Held |
| A list is in force from its command's return, and not before its start | `operations` | Held |
| A backup through a fault restores the log's alerts | `operations` | Held |
| An upgrade loses no frame | `operations`, `upgrade_in_place` and `upgrade_with_spool`, from 0.5.0 | Held |
| Whole frames cost a spool none that fits when thinned | `spool_of_whole_frames` | Held |
| A killed pipe's next ingest sends its spool | 32 kills on 1826335e, most of them in outages, by a script that is not in the repository | Held |
| Work on speed changes no answer | `detect` against that of 12902bc0, on 171,806 alerts of generated and captured traffic | Held |

## Runs on the final code
The named cases are of [the outside check](../testing/outside/README.md), and the scripts are in `testing/bugs/load`. Delays are the slowest when healthy and in recovery, in seconds.

| Run | Seed | Frames | Lost, and counted | Alerts | Delays |
|---|---|---|---|---|---|
| `operations` | 948603 | 375,835 | 0 | 407 | 1.3, 5.3 |
| `operations:0.5.0` | 211846 | 535,517 | 0 | 583 | 1.3, 5.2 |
| `upgrade_in_place:0.5.0` | 400121 | 95,563 | 0 | 286 | 1.3, 5.4 |
| `upgrade_with_spool:0.5.0` | 493380 | 54,007 | 0 | 185 | 1.3, 3.0 |
| `wait_and_repair` | 510435 | 342,412 | 0 | 344 | 1.2, 4.4 |
| `forged_flood` | 218084 | 3,576,568 | Some of the flood | 374 | 1.3, 4.8 |
| `keepers5` | 719814 | 90,749 | 0 | 292 | 1.2, 1.2 |
| `spool_of_whole_frames` | 571357 | 139,699 | 0 | 196 | 1.2, 1.9 |
| `spool_disk_full` | 219955 | 268,265 | 50,355 | 174 of 198 | 1.2, 2.0 |
| `crash_alone` | 801346 | 104,125 | 2,047 | 326 of 350 | 1.3, 10.3 |
| `load.py`, 12 faults | 13464 | 2,497,316 | 0 | 2,550 | 0.2, 13.3 |
| `load.py`, five keepers, 13 faults | 30294 | 639,893 | 0 | 40,981 | 0.2, 5.1 |
| `load-local.py`, 25 commands | 21481 | 531,261 | 0 | 1,694 | 0.3, 2.8 |
| `load-files.py`, 72 killed ingests | 4701 | 1,253,265 | 0 | 102,987 | |

## What earlier runs found
| Commit | Find | Outcome |
|---|---|---|
| 728069de | In one of two floods, a keeper reached 280 MiB of 256. | After 5848e704, seven floods of seven held. |
| cf8541eb | After a seal, a dead pipe's spool made the next ingest refuse its own input. | Fixed in b2ff37f1 |
| 728069de, 5cba2786 | `operations` broke twice by its own fault. It probed lists with UDP, which is judged a second later, and it asked one node for four workers. | The case was mended. |

## Fresh seeds
Of 75,500 seeds, 31 failed. **The final code had 14,750, and not the 25,000 that were planned.** Some ran from 868006000 and 868100000, and the others, with reshapes, from 6587404500 and 6587500000. None ran twice. [Each failure has a row](bugs/failing-seeds-of-0.6.0.md).

| Commit | 6cdc6deb | df91cb05 | 8695a445 | 12902bc0 | 2d643a7f | 5cba2786 | da22fef4 | 1826335e | **0ef78594** |
|---|---|---|---|---|---|---|---|---|---|
| Seeds | 1,250 | 4,750 | 2,250 | 14,250 | 10,000 | 12,500 | 8,250 | 7,500 | **14,750** |
| Failed | 0 | 0 | 1 | 4 | 9 | 5 | 2 | 3 | **7** |

## A million entries, replaced every minute
On cf8541eb, at a load average of about 100, ten lists were loaded under `gen:rate=1M,seconds=630,seed=694778,cut`. Each was in force after 1.1 to 1.5 s. No frame was refused, and all 19,425 alerts equalled the reference's.

- **The delay missed its goal once.** In nine minutes no alert took over 0.7 s from its stamp. In the other, 49 took over 1 s, and up to 2.04 s. That was 23 s after a load, and is not traced.
- **Only control's disk was flat,** under 42 MiB. From the fifth minute to the tenth, the leading keeper grew from 415 to 487 MiB, and all data from 2.0 to 2.9 GiB. [Memory also grows with one list](lists.md#runs), but that was not run again.

A second run, on the final code with seed 481175, was stopped after nine lists, so its alerts were not compared. None took over 0.9 s.

## Leads
- With the slower store of da96e5ec, `keepers_that_return_with_slow_clocks_…` broke `RefusalsCounted`, which slowness alone should not do. It passes since 329e08df, and is not traced.
- `Innocent` failed in 4 of the last 22,250 seeds, and in none of the 53,250 before. Three of those four also fail on 6cdc6deb.
- The open [seeds](bugs/failing-seeds-of-0.6.0.md) need scenes, and most need tracing. Nearly all have a live tap, and many a seal, a reboot or a late mirror.
- No seed draws a pipe, so only scenes and scripts try its spool.
- Keepers that all take 700 ms a turn refuse frames of a tap that has only 52 a second.
- A client that recalls a removed keeper stops a cluster that was just founded anew, until `presume-lost`. The status says so.
- The delay that large rule text causes has no test.
- Not tried here with real processes: the handover of a slow leader, split tunnels, overload of the CPU, slow disks, wrong clocks, standbys on other interfaces, and several machines.
- Not checked again: incidents, silences and lists in a backup, the block list, syslog and HTTP receivers, and most of the outside check's other cases.
