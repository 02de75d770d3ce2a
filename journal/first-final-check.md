# The final check of 8c2d6f8
[A later check](final-check.md) replaces this one.

**Commit 8c2d6f8, release build. Promises 1, 2, 3 and 5 held in all 38 runs on one machine. Promise 4, the delay, failed in 6
of the 13 runs with 2M flows at 70% of the top rate on two cores. No simulator seed failed, of 80,000 fresh ones.**

Real machines ran on 3366b81, not on this commit, and kept all five promises. The encoder and the wait for a lost keeper have
changed since.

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

## Promises, on 8c2d6f8
| Promise | How it was checked | Result |
|---|---|---|
| 1. No alert is missing | The log against `detect`, field for field, and against the separate generator's list | held |
| 2. Saved by a majority, and once | Keys, offsets, and every reader equal to the final log; no new alert in an outage | held |
| 3. Each packet counts once | No extra or different alert; applied count and checksum equal the receipts' | held |
| 4. 1 s healthy, 14 s in recovery | Each sighting against the replay's schedule | **1 s failed**; 14 s held |
| 5. Refusals are explicit and counted | Twice the top rate, no quorum, no workers, full memory: ranges, status, true lengths, exit 3 | held |
| Kills, pauses, cuts and restarts cost no answer | All runs | held |
| An old or empty disk catches up first | Wipes and roll-backs, also with the only up-to-date peer paused; no read was stale | held |
| What was confirmed is never lost | Everything killed; power loss of all keepers on real machines, on 3366b81 | held |
| Ingest resumes a file | A lone pcap at full speed on 14 cores, and four paced ones; up to 14 kills a run | held |
| An older version's data comes back | Made by e7c5cf0, then a crash, `down` or `restart` in mid-file | held |
| `--follow` and `forward` have no gap or repeat | Both killed, and the file rotated | held |
| Damaged files are repaired | A keeper's logs and snapshots overwritten in part, cut or deleted | held |
| Five replicas survive two faults; keepers can be replaced | Two killed, paused or wiped; `keepers add` and `remove` | held |
| A standby takes over, and the old writer is fenced | The writer paused and woken, or killed | held |
| `restart`, SIGTERM and `scale` refuse nothing | 10 to 200 workers, with faults in mid-move and under a backlog | held |
| Rules change at one time; bad ones are refused | `rules apply` under load and between kills, then `detect --receipt` | held |
| `presume-lost` ends the wait for a lost keeper | One run on real processes, and the simulator | held |

Not checked from outside: live capture, `--more`, pcapng and compressed files, full or slow disks, lossy links, clock jumps,
roles, credential renewal, retention, the console, packages, and the published speeds. Paced files of full-sized packets ran
at only 0.2 Mpps, for lack of disk. Files of small whole packets ran at 70% of their top rate.

## One machine, on 8c2d6f8
The 38 runs, with seed 71, had 10.5 billion frames and 55,969 alerts. None was repeated. They ran six at a time, but for those of a
lone file. A cluster had two cores, ingress and its generator included, and its data in memory files, unless the table says
otherwise. Each set-up's top rate was measured first, on 55 s of trace: 7.3 to 8.5 Mpps on two cores. Most runs had `flows=2M`
and lasted 100 s.

| Run | Mpps | Healthy | In recovery |
|---|---|---|---|
| no fault; rule changes | 5.6 | 0.96 s | |
| single faults, 3 s apart | 5.6 | 0.67 s | 3.6 s |
| wiped, old and damaged disks | 5.6 | 0.99 s | 1.7 s |
| random faults, 1 to 2 s apart | 5.6 | 0.95 s | 3.5 s |
| five outages | 5.9 | **1.09 s** | 6.6 s |
| ingress restarted, and a standby | 5.9 | **1.23 s** | 2.9 s |
| everything killed, twice | 5.9 | **3.29 s** | 12.4 s |
| rescales under a backlog | 5.9 | 0.98 s | 6.8 s |
| five replicas: two faults at once; random faults | 5.1 | **1.03 s; 1.43 s** | 2.5 s; 3.2 s |
| 200 workers, faults and rescales | 5.5 | **1.01 s** | 3.5 s |
| partitions between network namespaces; one link cut for 18 s | 6.0 | 0.71 s; 0.79 s | 5.3 s; 1.9 s |
| a pool of `4..32` through a doubling | 2.7 to 5.4 | 0.50 s | |
| four cores and a disk: keepers replaced; single faults | 12.7 | 0.997 s; 0.69 s | 3.6 s; 4.0 s |
| pcap files of small packets | 12.9 | 0.57 s | 1.8 s |
| other paced pcap files, upgrades included | 0.2 | 0.24 s | 6.0 s |
| twice the top rate, with `--shed` and the cluster on one core | 3.4 | | 10.7 s |

- **All six runs had late alerts in the first 0.83 s**, while 2M flows open: 2 to 33 alerts a run, at 1.01 to 1.43 s. Five more runs
  passed by about 0.05 s or less. On e736aae, that second of trace ran at only 4.5 to 5.0 Mpps at full speed. So the opening is
  offered over its own top rate.
- **One of the six also had a backlog.** All nodes were killed 55 s in, and `up` returned at 64 s. 118 alerts due 14 to 20 s after
  that were late, by up to 3.29 s. The cores had no idle time until 85 s.
- **Overload was slower than before**, though within its limit. The three earlier passes had 1.7 to 2.8 s. The cause was not found.

The top rate of the same two cores moved between 6.7 and 9.0 Mpps in one morning, so "70%" is rough. Other work shared the machine
for the first three minutes of the pass.

## The simulator
| Commit | Fresh seeds | Failed | Slowest alert: calm, one fault |
|---|---|---|---|
| 8c2d6f8 | 80,000 from 664000000 | none | 0.81 s, 9.1 s |
| e736aae | 80,000 from 773000000 | **773002071** | 0.88 s, 8.9 s |
| 3366b81 | 100,000 from 992000000 | **992002757, 992003716** | 0.89 s, 8.9 s |
| c8304aa | 60,000 from 881000000 | none | 0.78 s, 9.1 s |

All three failed seeds pass on 8c2d6f8. They had broken `Converges` after a keeper was destroyed and presumed lost. In the two that
were examined, both followers of control restarted. They took their floor from a leader whose last entries were on no other disk.
That leader was then destroyed, so neither could be elected. It had answered, so nobody waited for it, and `presume-lost` was ignored.

## Review of the last two changes
- **The [fix for `presume-lost`](without-a-quorum.md) adds no way to lose committed data while the remaining disks are intact.** It only
  widens whom a replica reports as awaited. The rules for floors and votes are the same, and an operator must still give the command.
  Its new test fails without it.
- **The encoder's round-trip test is as strict as at fce4041.** On e736aae it was weaker: it passed with the flush removed from
  `finish`, which loses packets. It now catches that and four other planted bugs. The size is checked exactly after a flush. Before
  one it is a guess, and is checked to within 992 bytes.

## 23 machines, on 3366b81
These runs were not repeated on 8c2d6f8.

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

## The same check on earlier commits
No pass had a wrong, missing or repeated alert.

| Commit | Failure | Change | On 8c2d6f8 |
|---|---|---|---|
| c8304aa | 1.10 s when healthy, at 15 Mpps with 613 MB in the store | A store's leader hands over before a large snapshot | Not seen, but at 12.7 Mpps |
| c8304aa | 6.9 s with 200 workers, and 2.3 s after random faults, at 6.3 Mpps: backlogs with no idle time | None for this | Not seen, but at 5.5 to 5.6 Mpps |
| c8304aa, 3366b81, e736aae | While flows opened: up to 1.38 s in one run, 1.59 s in eight, and 1.19 s in five | Before e736aae, ingress became 18% cheaper for sources read in order | **Up to 1.43 s in six** |
| e736aae | 3.06 s, 14 to 17 s after everything was killed and started | None | **3.29 s** |
| all three | `presume-lost` was ignored in a rare stall | A keeper that answers with a longer log and then goes quiet is awaited | Fixed |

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
