# The final check, from outside

**Commit 022f41d, release build. Promises 1, 2, 3 and 5 held in every run. Promise 4, the delay, failed in 7 of the
20 runs on real processes: 6 of the 7 at or near 70% of the top rate on two cores, and narrowly on real machines.**

## How
A Python harness, written apart from the product and not kept here, used only the commands and `nodes.json`, and neither
`seine drill` nor `seine check`. It recorded receipts, exit codes, a status every 0.5 s, and two `alerts --follow` readers
with its own clock; locally also a forwarder, and a fresh reader every 0.7 s. Traffic came from `seine gen`, and from a
separate pcap generator that works out its own alerts to the microsecond, with campaigns at the threshold and decoys one
short. The checker caught all 16 faults planted in a good record, among them a lost, doubled, early, late and rewritten
alert, a packet applied twice and a silent drop.

The limit on delay is 14 s from a fault's start until 14 s after its end, and otherwise 1 s. Locally, an outage's alerts
count from its end.

## Promises
| Promise | How it was checked | Result |
|---|---|---|
| 1. No alert is missing | The log against `detect`, field for field, and against the separate generator's list | held |
| 2. Saved by a majority, and once | Keys, offsets, and every reader equal to the final log; no new alert in an outage | held |
| 3. Each packet counts once | No extra or different alert; applied count and checksum equal the receipts' | held |
| 4. 1 s healthy, 14 s in recovery | Each sighting against the replay's schedule | **failed**, see below |
| 5. Refusals are explicit and counted | Twice the top rate, and 28 s without a quorum: ranges, status, true lengths, exit 3, `detect --receipt` | held |
| Kills, pauses, cuts and restarts cost no answer | All runs | held |
| An old or empty disk catches up first | Wipes and roll-backs, also with the only up-to-date peer paused; no read was stale | held |
| What was confirmed is never lost | Power loss of all keepers; accepted and saved totals never fell | held |
| Ingest resumes, and `up` brings data back | Ingress killed up to 9 times a run; all killed; `down`; `--more` across outages | held |
| `--follow` and `forward` have no gap or repeat | Compared with the final log | held |
| Damaged files are repaired | Every log and snapshot of a keeper overwritten in part, or cut | held |
| Five replicas survive two faults; keepers can be replaced | Two killed; a wipe beside a pause; `keepers add` and `remove` | held |
| A standby takes over, and the old writer is fenced | The writer paused, then woken | held |
| `restart`, SIGTERM and `scale` refuse nothing | Under load, 3 to 200 workers, with faults in mid-move | held |
| Rules change at one time; bad ones are refused | `rules apply`, then `detect --receipt` | held |
| A reader cannot scale or seal; passwords are never shown | Tried; alerts and logs searched | held |

Not checked from outside: live capture, memory limits, full or slow disks, lossy links, clock jumps, credential renewal,
`presume-lost`, retention, log rotation, the console, packages, and the published speeds.

## The simulator
20,000 fresh seeds from 770000000: none failed. The slowest alert took 0.77 s when calm, and 10.6 s through one fault.

## 21 machines
4 keepers of 2 cores, and 14 worker nodes, 2 ingresses and a client of 1 core. The top rate was 4.5 Mpps once steady
(3.7 over the whole of a 32 s run). The ingresses set it, as they also generate the traffic; the workers were nearly
idle. The run was `seed=9202,rate=3100k,seconds=135,flows=5M`: 416,928,530 frames, none refused, and 2,872 alerts.

| Fault | Slowest alert, with any outage included |
|---|---|
| none | **1.11 s** |
| power loss of an ingress; a keeper; a worker node; all keepers | 4.2 s; 1.2 s; 1.3 s; 4.7 s |
| a keeper and two worker nodes cut off for 6 s; a keeper cut off one way | 4.3 s; 2.0 s |
| a keeper paused for 5 s, and for 7 s | 1.6 s, 2.0 s |
| a keeper wiped; rolled back; destroyed and removed | 2.5 s; 0.9 s; 1.6 s |
| 28 to 10 workers and back | 1.3 s |

Nine alerts passed 1 s, all 2.1 to 2.7 s into the trace, while the 5M flows opened. The cluster's lag was about 50 ms or
less, and the merged time was up to 1 s behind the schedule, so the delay was at ingress. Only this setting was tried.

## One machine, each cluster on two cores
The top rate on two cores was 6.6 to 8.6 Mpps, ingress and its generator included. Several clusters ran at once.

| Run | Mpps | Healthy | In recovery |
|---|---|---|---|
| single faults, 3 s apart | 5.6 | 0.7 s | **17.0 s** |
| random faults, 1 to 2 s apart | 5.6 | **8.0 s** | **15.2 s** |
| five outages: an empty or old disk beside a paused keeper | 5.6 | **6.5 s** | 8.9 s |
| partitions between network namespaces | 5.6 | **4.7 s** | 5.6 s |
| 200 workers, faults and rescales | 5.7 | **3.4 s** | 2.6 s |
| a pool of `4..32` that grows in its first second, with 2M flows | 2.8 to 5.6 | **1.35 s** | 2.6 s |
| ingress and everything restarted | 5.6 | 0.5 s | 13.96 s |
| one link cut for 18 s, four ways | 1.4 | 0.3 s | 1.3 s |
| twice the top rate | 16.8 | not timed | |
| ten runs on pcap files, eight of them timed, 200 workers included | 0.01 to 0.06 | 0.3 s | 1.9 s |

The cores were about 90% busy or more in the four runs examined, and syncs took under 0.1 s, so these are backlogs for lack of
processor time. Some of that is noise: about 70 threads were runnable on 32 cores, more than when the top rate was
measured, and the first run had the slowest pair of cores, for which 5.6 Mpps is 85%. Repeated with half as many
runnable threads, that run passed (0.5 s and 4.4 s), which explains the failure and does not replace it. It is not all
noise: with as few
runnable threads the 200-worker run still took 2.3 s, about 62 s into the trace, where it was also late in earlier runs; the
cause is not known. At 4.6 Mpps, on an earlier commit, the first, second and fourth runs passed. **70% of a short run's
top rate is too little slack for promise 4 when all nodes share two cores.**

## What the check found before that commit
| Failure | Cause | Change |
|---|---|---|
| Alerts 22 s late in a run of keeper faults | Each new leader of control began the wait for checkpoints afresh, so none was taken for 40 s | It goes by their age; `sim/src/elections.rs` |
| 29 s late at a higher rate | The same for the count of bytes | It counts what the journals hold; same test. That seed still took 17.5 s |
| 15.6 s late after five outages | A paced file stopped reading in an outage, and then competed with the recovery | It reads on, and that seed took 6.9 s; `tests/cluster/ingest.rs` |
| `restart` left a keeper down | The port was still in use just after the old process had freed its lock | The port is waited for; `net/src/endpoint.rs` |
| The status showed 0 alerts | A new leader answered before the store had reported | It waits, or says so; the simulator checks it |
| `accepted` stepped back by a batch | It answered before the journals had reported | It waits for them; no test of its own |

Other early runs broke the 1 s limit while a probe's syncs on the shared disk took 0.4 to 1.6 s. Blaming the disk for the
29 s was a wrong guess: on a memory file system that seed still took 21 s.
