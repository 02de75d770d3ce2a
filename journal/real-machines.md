# Runs on real machines

Every run across machines, in order. The machines were shared virtual ones whose processors differ by up to a factor of
two, with 8 GiB disks and a tunnelled network. The tunnels use the machines' cores, and that time is not in our CPU
figures: keeper machines used about three times what Seine's process did. The generator ran inside ingress with cut payloads, and its time is
counted as ingress. All rules, TLS, syncs and three replicas were on. A delay runs from when a packet was due at ingress
until a reader printed the alert. Unless a run says otherwise, `seine check` found its alerts equal to the reference's,
and every packet applied once.

The **large cluster** is 12 keepers of 4 cores, 16 ingress machines of 3 cores with two taps each, and 25 worker machines
of 8 cores, with 1,024 shards and 16 journals.

## Twelve faults on 23 machines
2 Mpps with 5M flows for 210 s. All five promises held, and the slowest alert between faults took 0.66 s.

| Fault | Slowest alert | Fault | Slowest alert |
|---|---|---|---|
| A worker machine loses power | 0.53 s | Three worker machines cut off | 3.06 s |
| A keeper paused | 2.40 s | A slow disk | 3.00 s |
| A keeper cut off | 1.83 s | A lossy link | 1.00 s |
| A keeper loses power | 1.13 s | Ingress loses power for 2 s | 5.65 s |
| A one-way partition | 1.86 s | A clock jumps | 0.31 s |
| Two keepers cut off | 1.22 s | A keeper destroyed | 1.79 s |

## First runs on the large cluster (4e996b1, 8 partitions)
- **62 Mpps for 65 s**: 4.02G packets, 40M flows opened in the first second and 71M at the end. The slowest alert took
  2.07 s in the first 4 s, then typically 0.55 s, and 0.8-1.1 s during checkpoints: just over the 1 s that we promise.
  A packet cost 163 ns at ingress, 87 on keepers and 127 on workers, and 7.0 journal bytes. A flow took 77 B.
- **4 Mpps with 41M flows**: 60 to 120 workers in 2.0 s with a slowest alert of 0.35 s. A silent loss of a machine: 2.84 s.
- **Full speed** (alerts not compared): 79 Mpps with 200 workers at 380 ns a packet, limited by 16 MiB of credit a source.
  With 20 workers, 384 ns, but the disks filled and stalled it for 20 s. That led to the commit "Keep journals from
  filling the disks". The first try at it still deadlocked on a 1.2 GB disk, because retired segments were kept as spares.

## A thousand machines
We rehearsed with 990 worker nodes as processes on 10 machines (1529570): median 0.21 s, slowest 0.56 s when healthy and
1.99 s through the loss of a tenth.

The real run (3c7cd11) had 6 keepers of 8 cores, 2 ingress machines, a reader, and 991 one-core machines with 3 workers
each; 4,096 shards, 2 journals, 2 partitions; 2 Mpps with 5M flows for 100 s. At 66 s, 99 worker machines were cut off
together, and then lost power. The median alert took 0.27 s.

| When | Slowest alert |
|---|---|
| Through the loss | 2.11 s |
| Healthy, between rounds of checkpoints | 0.50 s |
| The three rounds of checkpoints | 0.92, 1.19 and 0.89 s |
| The first 7 s | 4.75 s |

We started ingress 3 s after its first packet was due, so the opening measures catching up, and `seine check` rightly
calls the run late. The 1.19 s is also over the promise. It fell after the partition was ordered but before any machine
went quiet, so we count it as healthy. The busiest keeper used 42 CPU-seconds and 250 MB.

Our guess for the checkpoints was that 991 nodes all send at once, since each node paces only its own checkpoints. We made
nodes start 4 ms apart and ran the rehearsal without and with it (adfeae1): slowest 0.53 s and 0.56 s, median 0.18 s in
both. The rehearsal does not show the bump at all, so the change was dropped. What only the real run had is a tunnel
that delays the first packet to a peer after 30 s of silence, and a worker node speaks to a vault every 30 s. That is the
likelier cause, but it is untested.

## Half an hour of packet time (3c7cd11)
`rate=1M,seconds=1800,taps=4` at full speed (14.7 Mpps) on 3 keepers and 2 worker machines. The peak in each span:

| Packet time, s | 0-300 | -600 | -900 | -1,200 | -1,500 | -1,800 |
|---|---|---|---|---|---|---|
| Workers' state, MB | 97 | 101 | 103 | 103 | 103 | 102 |
| Store's state, MB | 88 | 132 | 177 | 203 | 213 | 220 |
| A worker node's memory, MiB | 277 | 272 | 270 | 271 | 285 | 297 |
| A keeper's memory, MiB | 309 | 407 | 468 | 454 | 526 | 459 |
| A keeper's disk, MiB | 1,079 | 1,195 | 1,028 | 1,067 | 1,069 | 1,070 |
| Backlog, M packets | 8.3 | 9.2 | 9.1 | 9.3 | 9.6 | 8.9 |

The store bends at 900 s, the longest window, but was still creeping. So we ran two hours of packet time at 200 kpps on
one machine (adfeae1, alerts not compared): 66 MB at 1,750 s, 73 MB at 3,700 s, and 73-75 MB from there to 7,200 s.

## Paced runs on the large cluster, 16 partitions
200 workers for 70 s. The trace opens 40M flows at once, which takes 1.1 s at 62 Mpps and 3.3 s at 20 Mpps.

| Rate | Commit | Median | Slowest in the first 4 s | Slowest after | ns a packet: ingress, keepers, workers |
|---|---|---|---|---|---|
| 62 Mpps | 2f83c5b | 0.44 s | 0.94 s | 0.92 s | 166, 84, 98 |
| 62 Mpps | a3d6c2c | 0.38 s | 1.68 s | 0.87 s | 164, 79, 92 |
| 20 Mpps | a3d6c2c | 0.24 s | 1.24 s | 0.95 s | 164, 108, 98 |

At 62 Mpps the run ends with 73M flows of 76 B. The largest keeper took 912 MiB, worker node 490 MiB and ingress 172 MiB.

At 4 Mpps with 41M flows (b42951b), 60 to 120 workers took 1.7 s with a slowest alert of 0.32 s. The silent loss of a
machine with 8 workers gave 2.60 s.

## Top rate
With `file_credit_bytes` at 64 MiB. The rate is all packets over the time until the last alert was saved, the opening
included. The short trace is that of 20 Mpps (1.38G packets, 2f83c5b), and the long one that of 62 Mpps (4.32G).

| Workers | Short: Mpps, ns a packet | Long: Mpps, ns a packet | What limits it |
|---|---|---|---|
| 2 | 21, 328 | 18, 372 (b42951b) | the workers |
| 5 | 50, 284 | 48, 308 (b42951b) | the workers |
| 20 | 102, 296 | 111, 308 (b42951b) | workers 60% busy, and the small disks slow ingress |
| 60 | 125, 313 | 126, 309 (e30c4b3) | probably ingress: its busiest machine used 1.6 cores for two taps |
| 200 | 94, 352 | 104, 335 (e30c4b3) | no processor; probably the wait for the slowest of 25 nodes in each round |

![Top rate against workers](rate-by-workers.svg)

More workers than the traffic needs cost speed: at 200 they were under a quarter busy. Packets per CPU-second at 200
against 20 were 92% on the long trace and 84% on the short one. Without ingress, half the total, they were 80% and 73%.

Two runs went badly.
- **A round of checkpoints took nearly two minutes.** On the long trace at e30c4b3, 5 workers filled the disks, and ingress
  stood for 40 s; we stopped the run unchecked. 20 workers stood for 6 s, ran a disk out of space, recovered and made
  84 Mpps. While ingress stood, the disks grew by 43 MB/s, which is one 2 MB shard every 50 ms: the least pause between
  two batches of checkpoints, on a node with 1,024 shards. Such a node now sends up to 16 MiB in one. No run after that stood
  for more than 1 s, though status still warned of the disks at 5 and 20 workers. Finishing the rounds has a price: 5 workers
  made 66 Mpps until the stall, and 58 over the middle of the run with the fix.
- **A saturated node was taken for dead.** With 2 workers on the short trace, control changed leader twice in 2 s while the
  new cluster was placing its replicas, and the only working node lost its shards. It seems that it did not reach the new
  leader within 1.5 s. Replay cost 15 s, and the alerts were equal. This is not fixed: more patience in a new leader
  would slow the recovery from every machine that takes a leader and workers with it.

## With 24 keepers
From here on the large cluster has 24 keepers of 3 cores, 32 journals and 16 partitions. [Performance](earlier-figures.md) has the
figures. Its run at 20 Mpps, its first at 62 and its rescales are from c8304aa, and the rest from 8c2d6f8.

- **The opening is still at the edge.** 40M flows at 62 Mpps took 0.87 s once, and 1.42 s the next time, on other machines.
- **Full speed found two faults in fetching**, which [have their own page](moving-under-load.md). On 8c2d6f8 a packet cost 220, 208,
  229, 230 and 253 ns with 2, 5, 20, 60 and 200 workers, and on the long trace 231 with 20 and 240 with 200.
- **A new cluster moves 50 replicas in its first 80 s.** Founding puts each group on three neighbouring keepers, which is not what the
  placement of replicas calls even. Changing that would change how a stored control log is read, so it stays.
- **One series was spoiled by our script**, which started most nodes twice or with the wrong credentials. In it, on bd337cf, a run at
  62 Mpps with 400 workers took 1.35 s while a journal's replica moved, and the loss of a machine at 4 Mpps took 2.68 s.

## 409 machines (8c2d6f8)
We asked twice for 1,000 machines, and could not get them. We did not search for the largest number, but took 409, and ran three worker
nodes on each of 400, so that the keepers had more peers than 1,000 machines would give them. 2 Mpps with 5M flows for 110 s. At 85 s,
late in a checkpoint interval, the nodes of 40 machines were frozen together, and 3 s later the machines lost power.

All five promises held. The median alert took 0.29 s, the slowest 0.57 s in the opening and 0.51 s in the rounds of checkpoints, and
3.94 s through the loss. Keepers spent 700 ns a packet, most of it presumably on 1,200 peers' messages.

## Half an hour again (e736aae)
`rate=1M,seconds=1800` at full speed (35 Mpps) on one machine, with 20 workers. The peak in each span:

| Packet time, s | 0-300 | -600 | -900 | -1,200 | -1,500 | -1,800 |
|---|---|---|---|---|---|---|
| Workers' state, MiB | 93 | 95 | 97 | 97 | 98 | 97 |
| Store's state, MiB | 85 | 126 | 170 | 190 | 200 | 205 |
| A keeper's memory, MiB | 409 | 451 | 496 | 508 | 553 | 494 |
| A keeper's disk, MiB | 878 | 987 | 1,028 | 1,091 | 1,127 | 1,201 |
| Backlog, M packets | 18 | 19 | 19 | 18 | 15 | 23 |

The store and the disk were still creeping, so we ran two hours at 0.3 Mpps (8c2d6f8). In spans of 20 minutes the store peaked at 74, 83,
88, 89, 90 and 90 MiB, and a keeper's disk at 988, 1,063, 1,101, 1,090, 1,099 and 1,123 MiB.

## The peak again, half way through the roofline work (985ac02)
The 66 machines: 24 keepers of 3 cores, 200 workers on 25 machines of 4, 16 ingress machines of 3, and a reader; 32 journals and 16 partitions.
`rate=62M,flows=40M,cut`, paced. Alerts were held against the planted list, since the reference would take an hour.

**32 taps with `--shed`, stopped after 95 s.** The opening put alerts 3.6 s behind, waiting for the store, and from 4 s to 9 s half of the frames were refused: 179M, which
cost 112 of about 1,980 attacks. The lag would have drained unaided. After that one machine, whose two reading threads were both full, held time back by 5 to 7 s. Over half of
such a thread is the generator. Ingress used 21 cores, keepers 4 and workers 6, where 5a64161 had used 19, 12 and 8. A keeper wrote 63 MB/s.

**64 taps without shedding, for 170 s.** All 3,717 attacks were named at their exact times, no decoy was, and nothing was doubled.

| When | Median | Slowest |
|---|---|---|
| The opening, which took 25 s to work off | 4.0 s | 4.8 s |
| From 25 s to 90 s | 0.55 s | 0.7 s, and up to 1.3 s about every 30 s |
| A worker machine freezes. | | 5.0 s |
| A keeper freezes. | | 4.1 s |
| A keeper loses power; it returns. | | 3.6 s; 2.6 s |

The strangers' `rotating_slow_scan` was the generator's fault: each /64 had targets of its own, and at this rate a /48 fills with 32 of them. A site's strangers now share 64 targets.

## Nine minutes at the peak (e54bf78, less two small commits)
The same 66 machines and 32 taps with `--shed`. It was meant to last 20 minutes, and was stopped after 9, since the load's source had become its limit.

- **The opening** put alerts up to 7.7 s behind, and 10.1M frames were refused, where 985ac02 refused 179M. That and the events withheld around it cost 62 attacks.
- **One reading thread was full for most of the run,** as before. Each makes its tap's 1.9M frames a second as well as encoding them, on machines whose speed varies twofold. Its source
  held time back by up to 9 s, so the median delay of a half minute was 0.8 to 6 s. From 390 s on that brought more refusals: 24M of 33,300M in all, or 0.07%.
- In all 11,429 attacks were named exactly, 193 were missed and 2 had another time. No decoy or unplanned subject was named, and nothing was doubled.
- Flows levelled off at 101M after 300 s, with 12.6 GB on workers at the end. The store had 4.8 GB and had nearly stopped growing; 5a64161 had 11.1 GiB after 900 s. The journal took 7.5 bytes a packet.

A run that can show the floor of 0.7 s needs the generator on threads of its own, or twice the taps.
