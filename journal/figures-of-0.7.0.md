# Figures of 0.7.0
These stood on [the performance page](../docs/performance.md) until [the runs with a carrier's settings](timing-with-settings.md). They are of 940bbfd3: medians of three runs with their ranges, in ns of CPU a packet.
[Timing 0.7.0](timing-0.7.0.md) has each run. Files were timed by `seine bench`, and the real flows were those of nDPI's and Zeek's captures with no cap on a capture's share.

## The cost of a packet
    seine gen seed=N,rate=1M,seconds=20,taps=4,cut,carrier --out t
    seine bench --pace max -r t/tap0.pcap -r t/tap1.pcap -r t/tap2.pcap -r t/tap3.pcap

Four files feed 20 workers and 3 keepers at full speed, and the builds take turns. The first version has fewer rules and protocols. The ratios are of the medians.

| Mix | First version | 0.6.0 | 0.7.0 | Against 0.6.0; the first |
|---|---|---|---|---|
| Default: `rate=2M,seconds=12` | 326 (319-469) | 511 (507-571) | 416 (400-417) | 0.81; 1.27 |
| Carrier | 642 (626-666) | 1,263 (1,180-1,279) | 745 (726-774) | 0.59; 1.16 |
| Scans: `rate=300k,carrier,alerts=3000` | 2,101 (1,875-2,308) | 4,944 (4,622-5,472) | 3,276 (3,268-3,333) | 0.66; 1.56 |

| The carrier mix | First version | 0.6.0 | 0.7.0 | Against 0.6.0; the first |
|---|---|---|---|---|
| Ingress | 210 (192-213) | 345 (304-351) | 208 (205-222) | 0.60; 0.99 |
| Keepers | 237 (230-258) | 404 (385-418) | 134 (130-138) | 0.33; 0.56 |
| Workers, which now compute the store too | 198 (197-200) | 508 (491-516) | 403 (391-414) | 0.79; 2.03 |
| `seine detect`, in one process | 257 (255-259) | 1,003 (929-1,009) | 438 (424-514) | 0.44; 1.70 |
| Bytes for each open flow | 95.0 (94.0-95.0) | 160 (160-172) | 166 (165-172) | 1.04; 1.75 |
| Journal bytes a packet | 12.1 (11.9-12.1) | 23.8 (23.8-23.9) | 14.7 (14.6-14.7) | 0.62; 1.21 |

`--network` with a feed of 100,000 entries took 1.26 and 1.39 times the CPU in two runs of the default mix, and 1.56 times in one of the carrier mix. The aim was 1.2. Those runs' alerts were not checked.
The flow history has [its own figures](../docs/history.md#cost-and-speed).

## Beside Suricata
    seine bench live -r gen:seed=N,rate=400k,ipv6=0,uneven=0,carrier --age 15 --seconds 45 --side-by-side --suricata FOLDER

Suricata is tuned for speed: one thread, its parsers off, established flows bypassed, and rules only for scans and FTP guessing. It does less than Seine's built-in rules, and keeps nothing on disk.
Both watch the same frames on a live tap, and the kernel's capture is left out. These are two runs at 0.4 Mpps on 16 cores, with 15 s of age, 30 s timed and Suricata 7.0.10. Nobody lost a frame, and 0.7.0's slowest alert took 0.35 s.

| Live, ns a packet | Suricata | 0.6.0 | 0.7.0 |
|---|---|---|---|
| Carrier | 1,344, 1,416 | 1,192, 1,222 | 1,096, 1,120 |
| Real flows | 760, 838 | 1,196, 1,331 | 1,329, 1,443 |

**On real flows 0.7.0 costs a tenth more than 0.6.0,** and 1.7 times as much as Suricata.

State grows for minutes, and its cost with it. A packet also costs more at lower rates.

With less room, alerts are later. In the runs below, 0.7.0 shared 8 cores with the senders, 0.6.0 and Suricata. It lost no frame, but **8 of the 12 runs failed**: those whose slowest alert took over 1 s.

| Live, 0.7.0 | Mpps | Median alert, s | Slowest alert, s |
|---|---|---|---|
| Default | 0.4 | 0.28 (0.17-0.29) | 1.17 (0.92-1.35) |
| Carrier | 0.4 | 0.30 (0.20-0.33) | 1.33 (1.10-1.38) |
| Scans | 0.44 to 0.51 | 0.59 (0.34-0.95) | 2.26 (1.62-2.35) |
| Real flows | 0.4 | 0.18 (0.18-0.19) | 0.28 (0.27-0.68) |

## The build
A fresh `cargo build --release` of 0.7.0 took 103 s on 32 idle cores, and 1,824 s of CPU. That is one run, after `cargo fetch`.

## The worst day
Networks, a feed and the history were off.
[The day](../testing/day/README.md) is 62 Mpps on 64 live taps, which stands for 400 Gbps, with 40M flows held open. The frames were generated inside ingress with cut payloads, so nothing was captured.
This is one run of 940bbfd3, shortened to 10 minutes. It used 73 shared virtual machines: 16 of 6 cores for ingress, 40 keepers of 4 cores and 8 GiB of disk, 16 of 8 cores for workers, and a recorder. Their hosts withheld 16 to 23 cores.
Alerts were checked against the planted attacks, not the reference. **Delays depend much on those hosts.** In [two runs shortly before](robbed-machines.md), on far busier ones, alerts took up to 18 s with no fault, and one refused honest frames.

**The day did not hold, because some alerts were late.** All 12,977 attacks were named once, and no decoy. Each of the 37,106M accepted packets was applied once. The 855M refused frames were all the flood's.
Outside the opening and the faults with their repairs, 98.7% of the alerts were in time, and the slowest took 1.9 s.

| Alerts | Median | Slowest | Allowed |
|---|---|---|---|
| While the flows open | 2.4 s | 4.5 s | 1 s |
| While the pool doubles in 16 s; the partitions in 10 s | 0.55 s; 0.50 s | 1.4 s; 1.7 s | 1 s |
| In the flood | 0.50 s | 1.3 s | 1 s |
| Four taps are cut off for 30 s: provisional | 4.8 s | 11.5 s | 14 s |
| The same: saved, from the taps' return | 11.3 s | 18.2 s | 14 s |
| A worker machine freezes. | 0.71 s | 6.4 s | 14 s |
| A keeper loses power. | 0.47 s | 1.8 s | 14 s |
| The last quarter | 0.42 s | 1.1 s | 1 s |
| All other times. The slowest were in the end of the cut's repair. | 0.48 s | 8.6 s | 1 s |

| In the last quarter | Seine's cores | Whole machines' cores | Memory |
|---|---|---|---|
| Ingress | 12.0, and 10.3 for the generator | 25.0 | 20 GiB |
| Keepers | 6.3 | 33.7, mostly for their virtual networks and disks | 9 GiB, and 116 GiB of disk |
| Workers | 9.5 | 14.9 | 38 GiB |

