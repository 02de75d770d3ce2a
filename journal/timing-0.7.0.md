# Timing 0.7.0
These are all the runs behind [0.7.0's figures](figures-of-0.7.0.md). They are of 940bbfd3, on one otherwise idle virtual machine: 32 cores of an AMD EPYC, 128 GiB, Linux 6.18 and ext4.
0.6.0 (fa3be70e) and the first version (fedd0cd) were release builds made beforehand on another machine.

## The build
After `cargo fetch`, a fresh `cargo build --release` took 103.0 s, with 1,687 s of user and 136 s of system CPU. It ran once.

## Files
The three builds took turns on the same four files, with the commands of the stage `files` of `figures.py`. All 27 runs passed their check against the reference. Costs are in ns a packet.

| Mix, seed, 0.7.0's alerts | Build | Cluster | Ingress | Keepers | Workers | `detect` | Mpps | Bytes a flow | Journal bytes |
|---|---|---|---|---|---|---|---|---|---|
| Default, 856751, 325 | First | 469.3 | 156.6 | 167.4 | 145.4 | 154.9 | 16.1 | 129 | 5.6 |
|  | 0.6.0 | 511.3 | 250.0 | 125.8 | 135.4 | 370.9 | 13.2 | 249 | 9.2 |
|  | 0.7.0 | 400.0 | 184.0 | 78.1 | 137.9 | 226.4 | 17.2 | 220 | 9.3 |
| Carrier, 509622, 481 | First | 665.7 | 209.5 | 258.2 | 198.1 | 254.6 | 12.7 | 95 | 11.9 |
|  | 0.6.0 | 1180.1 | 304.4 | 384.7 | 491.0 | 1002.8 | 8.6 | 160 | 23.8 |
|  | 0.7.0 | 744.6 | 207.9 | 133.8 | 402.9 | 437.6 | 12.5 | 165 | 14.6 |
| Scans, 656966, 57,401 | First | 2308.0 | 316.1 | 1391.6 | 600.4 | 912.5 | 3.3 | 142 | 22.0 |
|  | 0.6.0 | 5471.9 | 641.1 | 2320.0 | 2510.8 | 3329.8 | 2.3 | 541 | 33.0 |
|  | 0.7.0 | 3276.2 | 407.5 | 806.1 | 2062.5 | 1904.5 | 3.5 | 368 | 26.9 |
| Default, 273918, 323 | First | 318.7 | 134.2 | 77.5 | 106.9 | 141.0 | 18.5 | 125 | 5.5 |
|  | 0.6.0 | 507.0 | 258.2 | 124.0 | 124.8 | 350.7 | 11.7 | 237 | 9.0 |
|  | 0.7.0 | 416.7 | 210.5 | 76.3 | 130.0 | 233.1 | 14.7 | 206 | 9.3 |
| Carrier, 414360, 483 | First | 626.1 | 192.1 | 237.3 | 196.7 | 257.3 | 12.4 | 94 | 12.1 |
|  | 0.6.0 | 1278.9 | 344.6 | 418.1 | 516.2 | 1008.7 | 8.0 | 172 | 23.8 |
|  | 0.7.0 | 774.0 | 222.4 | 137.6 | 414.0 | 514.1 | 12.3 | 172 | 14.7 |
| Scans, 453197, 57,400 | First | 1875.1 | 277.4 | 1055.8 | 541.9 | 883.2 | 4.0 | 143 | 22.0 |
|  | 0.6.0 | 4943.8 | 580.8 | 2128.6 | 2234.4 | 3254.3 | 2.4 | 535 | 33.1 |
|  | 0.7.0 | 3333.1 | 417.1 | 773.4 | 2142.6 | 1912.0 | 3.6 | 367 | 27.1 |
| Default, 409612, 325 | First | 326.3 | 143.2 | 77.3 | 105.8 | 143.2 | 17.1 | 123 | 5.5 |
|  | 0.6.0 | 571.2 | 293.7 | 137.9 | 139.6 | 384.5 | 10.8 | 236 | 9.0 |
|  | 0.7.0 | 415.8 | 206.3 | 72.4 | 137.1 | 253.1 | 16.3 | 205 | 9.3 |
| Carrier, 706873, 481 | First | 642.5 | 212.9 | 229.6 | 200.0 | 258.6 | 11.5 | 95 | 12.1 |
|  | 0.6.0 | 1262.6 | 350.6 | 403.5 | 508.5 | 929.1 | 7.9 | 160 | 23.9 |
|  | 0.7.0 | 725.6 | 204.6 | 129.8 | 391.1 | 423.8 | 13.0 | 166 | 14.7 |
| Scans, 181265, 57,401 | First | 2100.9 | 307.7 | 1223.9 | 569.3 | 707.7 | 3.9 | 144 | 22.0 |
|  | 0.6.0 | 4621.8 | 534.2 | 1962.6 | 2125.0 | 3405.0 | 2.5 | 542 | 33.1 |
|  | 0.7.0 | 3267.6 | 419.0 | 776.8 | 2071.8 | 2053.8 | 3.5 | 372 | 27.1 |

**The aim was missed on all three mixes.** It was half of 0.6.0's cost, and 0.4 with scans. The medians give 0.81, 0.59 and 0.66.

## A live tap
The stage `live` of `figures.py` ran three times, with 15 s of age and 30 s timed. Four mixes ran at once, each on 8 cores, which its senders, 0.6.0, 0.7.0 and Suricata 7.0.10 shared.
The real flows were 5 GB: 107,321 flows in 5,318,554 packets.

**The figures of CPU were lost.** Only the end of the output was kept, and the list of failed runs pushed them out of it. The delays are 0.7.0's.

| Mix | Median alert, s | Slowest alert, s | Mpps sent | Frames lost | By Suricata | Failed, with its seed |
|---|---|---|---|---|---|---|
| Default | 0.17, 0.29, 0.28 | 0.92, 1.35, 1.17 | 0.40 | 0 | 0 | The last two: 18350, 656213 |
| Carrier | 0.20, 0.33, 0.30 | 1.10, 1.38, 1.33 | 0.40 | 0 | 0 | All: 110095, 26186, 918797 |
| Scans | 0.34, 0.59, 0.95 | 1.62, 2.35, 2.26 | 0.44, 0.48, 0.51 | 0 | 67,530, 45,443, 7 | All: 279058, 960156, 441443 |
| Real flows | 0.19, 0.18, 0.18 | 0.28, 0.27, 0.68 | 0.40 | 0 | 0 | None |

Each failure said "a cluster lost frames, was late, or named other subjects than the reference". They are exactly the runs in which 0.7.0's slowest alert took over 1 s.
The rest of their output is lost, so other subjects, or a failure of 0.6.0 too, are not ruled out. Nor is it known whether the shared cores caused the delays.

### Again, with 16 cores for each mix (bb614b0d)
Two rounds of the carrier's mix and real flows passed, with no lost frame and the reference's subjects. A third was cut off for time. Two rounds of the default mix and scans passed a limit of 120 s that we had set too low, and gave nothing.

| ns a packet (ingress, keepers, workers) | Suricata | 0.6.0 | 0.7.0 | Slowest alert of each, s |
|---|---|---|---|---|
| Carrier, seed 211980 | 1,344 | 1,192 (414, 364, 414) | 1,096 (350, 298, 447) | 0.36; 0.35 |
| Carrier, seed 166538 | 1,416 | 1,222 (402, 381, 439) | 1,120 (346, 310, 465) | 0.33; 0.35 |
| Real flows | 760 | 1,196 (548, 273, 376) | 1,329 (597, 290, 443) | 0.26; 0.27 |
| Real flows | 838 | 1,331 (614, 300, 417) | 1,443 (625, 317, 501) | 0.22; 0.23 |

So the carrier's late alerts above came with the crowded cores. **The gains on files hardly show on a live tap at this rate, and real flows cost more in every tier.** That is not traced.
0.6.0 had been published with 914 and 925, beside 1,651 and 844 for Suricata 8.0.9, from runs at 0.5 Mpps on a busy machine.

## The history, and networks with a feed
These are of 0.7.0 on files at full speed. Three rounds were planned, and time ran out in the second.

| Mix, seed | History off, ns | On, ns | Ratio | Journal bytes, off; on | Neither, s of CPU | `--network` and a feed | Ratio |
|---|---|---|---|---|---|---|---|
| Default, 440089 | 398.0 | 494.2 | 1.24 | 9.2; 13.4 | 8.41 | 11.71 | 1.39 |
| Carrier, 256718 | 691.2 | 974.9 | 1.41 | 14.7; 19.9 | 13.95 | 21.75 | 1.56 |
| Default, 557489 | 375.5 | 446.9 | 1.19 | 9.2; 13.4 | 8.46 | 10.69 | 1.26 |

The history ran by `seine bench --history 7d`, and its alerts matched the reference's. It holds its aim of 1.25 on the default mix, and **misses it on the carrier's**.

`seine bench` loads no feed. So the last three columns are the CPU of all processes during `seine ingest --wait`, on `seine up --workers 20 --worker-nodes 4`, with no check of the alerts.
The networks were those of [the generator's `infected`](../testing/trace/README.md), and the feed had 50,000 random addresses and 50,000 random domains. **All three runs miss the aim of 1.2.**

## Not measured
Aged state, whole frames from a file beside Suricata, the cost with capture, the machine's limits and the faults.
