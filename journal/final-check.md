# The final check, from outside

**Commit e736aae, release build. Promises 1, 2, 3 and 5 held in every run on real processes. Promise 4, the delay, failed
in 6 of the 13 runs with 2M flows at 70% of the top rate on two cores. The simulator found a stall that `presume-lost` does
not end.** Real machines kept all five promises, on 3366b81. That is three commits earlier, before a change to the encoder.

## How
A Python harness, written apart from the product and not kept here, used only the commands, `nodes.json` and signals, and
neither `seine drill` nor `seine check`. It recorded receipts, exit codes, a forwarder's file, and two `alerts --follow`
readers with its own clock. Every 0.7 s it took a status and started a fresh reader. The judge caught all 20 faults planted
in a good record, among them a lost, doubled, early, late and rewritten alert, a packet applied twice and a silent drop.

Traffic came from `seine gen`, and from a separate pcap generator that works out its own scan alerts to the microsecond.
Its file has payloads that imitate records, stamps that tie or go back, and a torn end. Some runs added a rule that counts
every packet and byte of each flow.

The limit on delay is 14 s from a fault's start until 14 s after its end, outages included, and otherwise 1 s. A rescale counts
as a fault, and a rule change does not. Runs at full speed, and two with stalls of 27 to 28 s, were not timed.

## Promises
| Promise | How it was checked | Result |
|---|---|---|
| 1. No alert is missing | The log against `detect`, field for field, and against the separate generator's list | held |
| 2. Saved by a majority, and once | Keys, offsets, and every reader equal to the final log; no new alert in an outage | held |
| 3. Each packet counts once | No extra or different alert; applied count and checksum equal the receipts' | held |
| 4. 1 s healthy, 14 s in recovery | Each sighting against the replay's schedule | **1 s failed**; 14 s held |
| 5. Refusals are explicit and counted | Twice the top rate, no quorum, no workers, full memory: ranges, status, true lengths, exit 3 | held |
| Kills, pauses, cuts and restarts cost no answer | All runs | held |
| An old or empty disk catches up first | Wipes and roll-backs, also with the only up-to-date peer paused; no read was stale | held |
| What was confirmed is never lost | Everything killed; power loss of all keepers on real machines | held |
| Ingest resumes a file | A lone pcap at full speed on 14 cores, and four paced ones; up to 14 kills a run | held |
| An older version's data comes back | Made by e7c5cf0, then a crash, `down` or `restart` in mid-file | held |
| `--follow` and `forward` have no gap or repeat | Both killed, and the file rotated | held |
| Damaged files are repaired | A keeper's logs and snapshots overwritten in part, cut or deleted | held |
| Five replicas survive two faults; keepers can be replaced | Two killed, paused or wiped; `keepers add` and `remove` | held |
| A standby takes over, and the old writer is fenced | The writer paused and woken, or killed | held |
| `restart`, SIGTERM and `scale` refuse nothing | 10 to 200 workers, with faults in mid-move and under a backlog | held |
| Rules change at one time; bad ones are refused | `rules apply` under load and between kills, then `detect --receipt` | held |
| `presume-lost` ends the wait for a lost keeper | One run on real processes, and the simulator | **failed in the simulator** |

Not checked from outside: live capture, `--more`, pcapng and compressed files, full or slow disks, lossy links, clock jumps,
roles, credential renewal, retention, the console, packages, and the published speeds. Paced files of full-sized packets ran
at only 0.2 Mpps, for lack of disk. Files of small whole packets ran at 70% of their top rate.

## The simulator
| Commit | Fresh seeds | Failed | Slowest alert: calm, one fault |
|---|---|---|---|
| c8304aa | 60,000 from 881000000 | none | 0.78 s, 9.1 s |
| 3366b81 | 100,000 from 992000000 | **992002757, 992003716** | 0.89 s, 8.9 s |
| e736aae | 80,000 from 773000000 | **773002071** | 0.88 s, 8.9 s |

All three break `Converges` after a keeper is destroyed and presumed lost. The first two fail on all three commits, and
have one cause. Both followers of control restart, and take their floor from a leader whose last entries are on no other
disk. That leader is then destroyed, so neither can be elected. It has answered in the current round, so `waiting_for` leaves it
out, and `presume-lost` is ignored. The third seed was not examined.

## 23 machines, on 3366b81
4 keepers, 4 ingresses and a client of 2 cores, and 14 worker nodes of 1 core; 13 in the last run. The top rate was 19.2 Mpps
over 93 s. Three runs of `rate=13440k,taps=8,flows=5M` lasted 150, 170 and 90 s, with seeds 5702 to 5704. They had 5.5 billion
frames, none refused, and 8,693 alerts. Such machines differ in speed by up to 2x.

| Fault | Slowest alert, with any outage included |
|---|---|
| none | 0.88 s |
| power loss of an ingress; a keeper; a worker node; all keepers | 2.6 s; 1.4 s; 2.9 s; 6.1 s |
| a keeper and two worker nodes cut off for 6 s; a keeper cut off one way, and the other | 3.6 s; 1.7 s, 2.0 s |
| a keeper paused for 6 s; a worker node for 5 s | 6.3 s; 3.9 s |
| a keeper wiped; rolled back; destroyed and replaced; destroyed and removed | 1.4 s; 1.4 s; 2.3 s; 2.0 s |
| 28 to 10 workers and back; a worker node destroyed in a rescale | 0.7 s; 4.6 s |

The paused keeper cost about as long as its pause. The cause was not examined.

## One machine
There were 38 runs, six at a time but for those of a lone file. A cluster had two cores, ingress and its generator included, and
its data in memory files, unless the table says otherwise. Each set-up's top rate was measured first, on 55 s of trace: 6.4 to
8.0 Mpps on two cores. Most runs had `flows=2M` and lasted 100 s.

| Run | Mpps | Healthy | In recovery |
|---|---|---|---|
| no fault; rule changes | 5.2 | 0.77 s | |
| single faults, 3 s apart | 5.2 | **1.19 s** | 2.7 s |
| wiped, old and damaged disks | 5.2 | 0.99 s | 1.8 s |
| random faults, 1 to 2 s apart | 5.2 | 0.79 s | 3.0 s |
| five outages | 5.6 | **1.15 s** | 6.7 s |
| ingress restarted, and a standby | 5.6 | **1.17 s** | 3.2 s |
| everything killed, twice | 5.6 | **3.06 s** | 13.1 s |
| rescales under a backlog | 5.6 | 0.89 s | 6.3 s |
| five replicas: two faults at once; random faults | 4.5 | **1.13 s**; 0.94 s | 2.1 s; 2.9 s |
| 200 workers, faults and rescales | 4.9 | **1.07 s** | 4.4 s |
| partitions between network namespaces; one link cut for 18 s | 5.5 | 0.68 s; 0.69 s | 4.6 s; 1.7 s |
| a pool of `4..32` through a doubling | 2.8 to 5.5 | 0.41 s | |
| four cores and a disk: keepers replaced; single faults | 11.6 | 0.59 s; 0.72 s | 2.8 s; 3.5 s |
| pcap files of small packets | 11.1 | 0.35 s | 1.7 s |
| other paced pcap files, upgrades included | 0.2 | 0.25 s | 5.7 s |
| twice the top rate, with `--shed` and the cluster on one core | 3.2 | | 2.6 s |

- **Five failures are alerts of the first 0.45 s**, while 2M flows open. That second of trace runs at only 4.5 to 5.0 Mpps at full
  speed, against 8.1 to 8.6 without held flows. So the opening is offered at or over its own top rate.
- **The sixth is a backlog.** After all nodes were killed 55 s in, alerts were still late 14 to 17 s after `up` returned. The
  cores had no idle time.
- **One run missed its aim.** After 28 s without a quorum, nothing was refused. Ingress was killed while the journal was still
  catching up, and the next one accepted every frame, which is allowed. A further run without the kill refused and counted 27.6M.

The top rate of the same two cores moved between 6.7 and 9.0 Mpps in one morning, so "70%" is rough.

## The same check on earlier commits
| Commit | Failure | Since |
|---|---|---|
| c8304aa | 1.10 s when healthy, at 15 Mpps with 613 MB in the store | The leader hands over before a large snapshot. Not seen again, but later loads were lower. |
| c8304aa | 6.9 s with 200 workers, and 2.3 s after random faults, at 6.3 Mpps: backlogs with no idle time | Not seen again, but later loads were 4.8 to 5.2 Mpps. |
| c8304aa, 3366b81 | Up to 1.38 s in one run, and 1.59 s in eight, while flows opened | The encoder prefetches. Five runs still fail. |

## The check before, on 022f41d
Another harness found promises 1, 2, 3 and 5 kept, and no failure in 20,000 seeds. Promise 4 failed in 7 of 20 runs. On two cores
at 5.6 Mpps, alerts took up to 17 s in recovery and 8 s between faults. On 21 machines at 3.1 Mpps they took 1.11 s while flows
opened. [Why alerts were late](late-alerts.md) has the causes and the changes. On the way to that commit it found these:

| Failure | Cause | Change |
|---|---|---|
| Alerts 22 s late in a run of keeper faults | Each new leader of control began the wait for checkpoints afresh | It goes by their age |
| 29 s late at a higher rate | The same for the count of bytes. Blaming the disk was a wrong guess. | It counts what the journals hold |
| 15.6 s late after five outages | A paced file stopped reading in an outage, and then competed with the recovery | It reads on |
| `restart` left a keeper down | The port was still in use | The port is waited for |
| The status showed 0 alerts, or `accepted` stepped back | A new leader answered before the store or the journals had reported | It waits for them |
