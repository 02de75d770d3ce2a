# Figures of 0.1.0 and 0.2.0
This was the manual's page on performance in 0.2.0, which "this release" means here. The search's figures are in [its own entry](alert-search.md).

Every figure is with all built-in rules, TLS, syncs and three replicas, and from a run whose alerts equalled the
reference's with nothing refused, unless it says otherwise. Times per packet are user plus system CPU over all processes. Delays run
from an alert's timestamp, which is [up to a second after its packet](../docs/guarantees.md#the-delay).

All machines were shared AMD EPYC virtual machines, whose speed differs by up to 2x between hosts and minutes. Compare
figures within a table only.

Many figures were measured with 0.1.0 and have not been repeated, and their sections say so. This release does more for each
packet, so expect those rates to be lower by about the factors in the first table.

## Against 0.1.0
**A cluster of this release takes 1.5 to 2.2 times the CPU of 0.1.0.** Both releases read the same cached files of whole packets, in
turns, three times each, on a 32-core virtual machine that ran nothing else. Its host grew busier during the runs, which widens the
ranges. The cluster is ingress, 3 keepers and 20 workers on 4 worker nodes.

The default mix is 16M packets from 0.1.0's generator. The real flows are 4.9M packets: the flows of the test captures of nDPI 4.2,
repeated under new addresses, with two thirds of the bytes in TLS and QUIC.

    seine gen seed=11,rate=2M,seconds=8 --merged t.pcap      # or --out t, for four files
    seine bench -r t.pcap [--pace max]
    time seine detect -r t.pcap

| ns a packet: median (range) | 0.1.0 | This release | Ratio in each turn |
|---|---|---|---|
| Cluster, four files paced at 2 Mpps | 219 (213-277) | 420 (376-510) | 1.7-2.0 |
| Of that, ingress | 97 (95-118) | 194 (174-231) | |
| Of that, keepers | 81 (78-102) | 145 (131-180) | |
| Of that, workers | 41 (40-57) | 81 (71-99) | |
| Cluster, four files at full speed | 185 (174-236) | 374 (353-441) | 1.9-2.2 |
| The same, both with the built-in rules of 0.1.0 | 185 (174-236) | 313 (251-352) | 1.4-1.8 |
| The same, each with its own built-in rules and a rule on `tls_hello` | 766 (759-1,050) | 488 (326-490) | 0.4-0.6 |
| Cluster, one file at full speed | 200 (192-261) | 373 (322-472) | 1.6-2.0 |
| Cluster, real flows at full speed | 393 (366-529) | 756 (642-797) | 1.5-2.1 |
| `seine detect`, default mix | 107 (105-153) | 196 (149-241) | 1.3-2.3 |
| `seine detect`, real flows | 230 (211-352) | 375 (267-422) | 1.2-1.8 |

| From the same runs | 0.1.0 | This release |
|---|---|---|
| Journal bytes a packet and copy, default mix | 5.7-5.8 | 6.2-6.4 |
| The same with a rule on `tls_hello` | 66.6 | 7.2 |
| The same on the real flows | 6.0-6.1 | 24.2 |
| Store updates a packet, default mix | 0.0066 | 0.0122 |
| Mpps of wall time, from one file | 17-28 | 4.2-6.9 |
| Mpps of wall time, from four files | 21-32 | 12-16 |
| Median alert, paced | 0.13-0.15 s | 0.16-0.19 s |
| Slowest alert, paced | 0.25-0.30 s | 0.28-0.33 s |

The built-in rules now weigh each client's successes against its failures, which is nearly all of the keepers' rise. Ingress looks
for protocols on every port, and digests every byte of a file so that it can know the file again. One file is read by one thread.

How a file was written changes what reading it costs. One that is cached in small pages, as on tmpfs or after writes of
4 KiB, is copied instead of mapped, which takes about 50 ns a packet more.

## Against Suricata
Suricata 8.0.6 is tuned to do only scan and FTP guessing detection, as cheaply as it can: one thread, no checksums, every
protocol parser off, and established flows other than FTP bypassed. It then does less than the built-in rules, and keeps nothing
on disk. Each release ran three times, in turns and at full speed, on a 32-core machine that other work kept at a load average of about 40.

The default mix is 5.9M packets from 0.1.0's generator. The real flows are 2.5M packets, mixed as above from newer test captures of
nDPI and Zeek; their journal takes 13 bytes a packet. Both files are short, so starting up is a part of each figure.

    seine gen seed=11,rate=2M,seconds=3 --merged t.pcap
    seine bench -r t.pcap --pace max --suricata FOLDER

| | Default mix | with 0.1.0 | Real flows | with 0.1.0 |
|---|---|---|---|---|
| Suricata, packets per CPU-second | 1.1-1.3M | 1.2-1.4M | 0.9-1.2M | 0.9-1.1M |
| `seine detect` against it | 3.0-4.4x | 4.5-6.6x | 2.5-4.0x | 4.5-6.3x |
| The cluster against it | 1.6-1.9x | 2.4-2.7x | 1.1-1.6x | 2.3-2.7x |
| The cluster's rate of wall time, against Suricata behind a filter that passes only SYNs and FTP | 1.0-1.2x | 2.3-4.4x | 0.8-1.1x | 2.1-3.7x |

## 0.1.0 against the baseline
The baseline, commit `fedd0cd`, is the first that ran the whole job. Three alternating runs on an idle 32-core machine, 20 workers
on 4 worker nodes:

    seine gen rate=2M,seconds=10,taps=4 --out t
    seine bench -r t/tap0.pcap -r t/tap1.pcap -r t/tap2.pcap -r t/tap3.pcap [--pace max]

| Packets per CPU-second | Baseline | 0.1.0 | Ratio of medians |
|---|---|---|---|
| Cluster, paced at 2 Mpps | 1.78-2.02M | 4.28-4.50M | 2.4x |
| Cluster, full speed | 2.04-2.82M | 4.98-5.50M | 2.0x |
| Reference | 4.53-4.88M | 6.32-8.31M | 1.5x |

Paced, the median alert takes 0.14 s, and the slowest 0.27 s. The baseline's took 0.08 and 0.18 s: 0.1.0's batches are longer.
Much of the keepers' share is a fixed cost for each round, so it grows as the rate falls, to about five times as much at 0.2 Mpps.

## At a carrier's size
These runs are of 0.1.0, and this release needs more cores for the same rates. There were 24 keepers of 3 cores, 16 ingress machines
of 3 cores with two taps each, and 25 worker machines of 8 cores. The generator ran inside ingress with payloads cut, so no network
card carried the traffic. Its CPU counts as ingress, and the network's own CPU does not count.
[The drills' page](../testing/drill/README.md#on-your-own-machines) has the commands for a run.

    seine init --dir D --keeper ... --shards 1024 --journals 32 --partitions 16
    seine ingest --dir D -r gen:rate=62M,seconds=70,taps=32,flows=40M,cut=true,tap=N --pace-from ...

| 200 workers, 70 s | 20 Mpps, one run | 62 Mpps (400 Gbps of 800-byte packets), two runs |
|---|---|---|
| Median alert | 0.26 s | 0.40-0.42 s |
| Slowest of the first 2 s, while 40M flows open | 0.50 s | 0.87 s, and 1.42 s, which is over the promised second |
| Slowest alert after that | 0.70 s | 0.91-0.99 s |
| Slowest when a worker machine froze, at 62 s of the second run | | 3.8 s |
| ns a packet: ingress, keepers, workers | 127, 78, 66 | 118-135, 56-70, 53-59 |
| Largest keeper, worker node and ingress | 179, 217, 82 MiB | 790, 446, 139 MiB |
| Journal bytes a packet and copy | 7.2 | 7.1 |
| Worker state for each open flow | 69 bytes, at 50M flows | 76 bytes, at 73M flows |
| The worker processes' peak memory for each open flow | 106 bytes | 128-142 bytes |

![Top rate against workers](rate-by-workers.svg)

The plot has one run for each point, at full speed, of the two traces above. Beyond 20 workers, the slowest ingress, with its generator, is
mostly the limit. At 200 workers the cluster did 91% of the packets per CPU-second that it did at 20 on the shorter trace, and 96% on the longer.

| Run | Result |
|---|---|
| 41M flows at 4 Mpps, from 60 to 120 workers, two runs | Done in 1.4 s; slowest alert meanwhile 0.37-0.44 s |
| Then a worker machine lost silently, one run | Slowest alert 2.17 s |
| 409 machines: 6 keepers of 8 cores, and 1,200 worker nodes of 3 workers on 400 single cores; 2 Mpps with 5M flows, `--shards 4096` | Median alert 0.29 s, slowest 0.57 s |
| Then 40 of those machines froze at once, and lost power | Slowest alert 3.94 s |
| Two hours of packet time at 0.3 Mpps, at full speed on one machine | From the first hour to the end, the store went from 88 to 90 MiB, a keeper's memory from 390 to 404 MiB, and its disk from 1,101 to 1,123 MiB. Worker state and backlog were level throughout. |

At 62 Mpps the journals wrote 1.3 GB/s over all keepers' disks, and checkpoints add to that. The fullest disk held 2.1 GiB, and 4.4 GiB
with too few workers. A smaller cluster held 2 Mpps with 6M flows on 4 keepers of 2 cores, 2 ingress machines of 2 cores, and 16 single cores for workers.

0.1.0 has not run on more than 409 machines. [The journal](real-machines.md) has an older run on 1,000.

## Hard cases
These are three runs of 0.1.0 on an idle 32-core machine, with `seine bench -r gen:rate=2M,seconds=10,OPTION`.
Rates are with `--pace max`, which speeds up a
hot key with the rest of the trace, and include the generator. Delays are from two paced runs on another machine, before
0.1.0's last changes to the store.

| Option | Top rate, Mpps | Slowest alert when paced |
|---|---|---|
| none | 14.3-18.7 | 0.24-0.25 s |
| `scan=50k` | 13.4-18.2 | 0.25-0.27 s |
| `scan=1M` | 3.5-4.4 | 0.39-0.52 s |
| `hammer=10k`, `elephant=500k` or `pair=25%` | 13.4-20.4 | 0.25-0.26 s |
| `tiny,read=0` | 16.9-18.9 | 0.24-0.25 s |
| `read=90%` | 6.5-9.6 | 0.27-0.28 s |
| `encap=gtpu` | 14.4-17.6 | |
| `flood=1M`, the worst case | 2.1-2.2 | Over 4 s, or frames are refused: it needs [more partitions](../docs/deploying.md#the-shape) |
| 1,000 more rules on ports, names and prefixes | 15.4-18.7 | |
| The same, a fifth of them stream patterns on port 80 | 7.7-10.2 | |

Timed only, with no comparison of alerts: `seine detect` on a small capture takes 8-10 ms, `seine up --workers 200` 0.3-0.4 s, and
`seine alerts` 2.2-3.3 s for 940,000 alerts.

## Replication and encryption
This is the CPU of one replica without the network, encryption included, on ext4. The range is that of four runs of
`cargo run --release -p seine-replica --example commit_cost -- DIRECTORY` on a busy 32-core machine.

| Entry | CPU for an entry | CPU for a byte |
|---|---|---|
| 300 B | 47-92 µs | |
| 100 KB | 101-123 µs | 1.0-1.2 ns |
| 1 MB | 415-543 µs | 0.42-0.54 ns |
| 4 MB | 1.4-1.8 ms | 0.35-0.44 ns |

In a profile of `seine bench` on that machine, encrypting all three copies took 6.5 ns a packet, which is 6% of the
keepers' time. It grows with the journal's bytes, of which there were 6 a packet.

## An outage under live traffic
`seine drill taps record --case keepers-away,workers-away,taps-cut-off` takes the cluster away from two taps for 10 minutes.
Everything, the sender too, shared one 8-core AMD EPYC virtual machine, and [four fifths of the frames](../testing/drill/README.md#with-live-taps)
belonged to long UDP transfers. In seven runs, six of them of a development build, the sender reached 1.75 to 1.99 Mpps. No frame of 1.2
to 1.3 billion was lost or refused, and the same subjects alerted as in the reference. The two spools together grew to about 9 GiB,
and the cluster caught up under traffic in 36 to 66 s.

## An upgrade under live traffic
`seine drill taps record --case upgrade --upgrade-from EARLIER` [switches](../docs/upgrading.md) a default cluster between two
builds while two taps carry 53,000 frames a second. In three runs of a development build on a busy 32-core machine, no
frame of 1.8 million was lost or refused, and the alerts equalled the reference's. The slowest alert took 2.6 to 2.9 s.

The switch takes longer the more journal the workers must replay. With 50 million packets since the last checkpoint, eight
workers had caught up 2.6 to 3.0 s after `seine upgrade` began.

## Reading captures
This is 0.1.0's CPU time per frame, user and system, to read and decode a cached file with frames of about 880 bytes. Each range
is over six runs on one core of a busy, shared AMD EPYC virtual machine with Linux 7.3.

```sh
seine gen seed=3,rate=100k,seconds=5,attacks=none,encap=none --merged - | dd of=t.pcap bs=4M iflag=fullblock
cargo run --release -p seine-capture --example read_speed t.pcap
```

| input | ns per frame |
|---|---|
| pcap on ext4, written in 4 MiB pieces or read back from the disk | 37-49 |
| the same as pcapng | 40-56 |
| the same with VLAN, QinQ, MPLS, PPPoE or IP-in-IP | 39-66 |
| the same in GRE, ERSPAN, VXLAN, Geneve or GTP-U | 51-88 |
| pcap on ext4, just written in 256 KiB pieces | 73-93 |
| pcap just written in 4 KiB pieces, or on tmpfs | 125-186 |
| zstd | 161-214 |
| gzip | 445-550 |

Most of the time is the kernel's or the memory's. In this release `seine ingest` adds 5 to 25 ns a frame for a file's digest, which a live
interface does not need.

## What each fault costs
This is the slowest alert of one run of 0.1.0, at 2 Mpps from 4 files with over 5M open flows, on 20 workers in 4 worker nodes and
3 keepers. All processes shared 8 cores and one disk. Each victim stayed down for 4 s. All five promises held, and nothing was refused.

    seine drill record --load rate=2M,flows=5M --every 9 --hold 4 -- --workers 20 --worker-nodes 4

| Fault | Slowest alert |
|---|---|
| None, `rescale`, `drain-worker`, `kill-keeper`, `restart-keeper`, `swap-keeper` | 0.3 s |
| `kill-worker`, `restart-worker`, `kill-leader`, `restart-leader` | 0.3-0.6 s |
| `wipe-keeper`, `roll-back-keeper`, `tear-keeper`, `corrupt-keeper`, `replace-keeper` | 0.3-0.7 s |
| A second fault during a rescale, a recovery or a rebuild | 0.3-1.1 s |
| `pause-keeper`, `pause-leader` | 1.2-1.3 s; once 6.3 s across machines |
| `pause-worker` | 2.0 s |
| `fence-ingress` | 2.8 s |
| `restart-ingress`, after 150 s of trace | 4.8 s |
| The outage `pause-ingress`, with its 4 s | 4.1 s |
| The outages `kill-majority` and `pause-majority`, with their 4 s | 5.4-6.4 s |
| The outage `kill-everything`, with its 4 s, after 258 s of trace | 14.5 s |

Recovery needs spare CPU. With a whole cluster on two cores at 70% of its top rate, 6 of 13 runs broke the promised delay: alerts took up
to 1.4 s while 2M flows opened at once, and still up to 3.3 s more than 14 s after every node had been killed and restarted.
A restarted ingress reads its file again at up to 70 ns a frame, which uses up the time for recovery after about 200M frames.

## Rescaling and overload
These ran with 0.1.0 on one 32-core machine with one disk, which other work kept at a load average of 25 to 100.

    seine up --dir D --workers 60
    seine ingest --dir D -r gen:rate=2M,seconds=31,flows=10M,alerts=100 --pace realtime --shed &
    sleep 11; seine scale --dir D 120; sleep 4; seine scale --dir D 20; sleep 4; seine scale --dir D 200

| 2 Mpps, 10M open flows, three runs | Done in | Slowest alert meanwhile |
|---|---|---|
| 60 to 120 workers | 0.9-1.4 s | 0.34-0.38 s |
| 120 to 20 | 1.3-2.2 s | 0.33-0.38 s |
| 20 to 200 | 1.3-3.3 s | 0.29-0.51 s |

The next pool follows the traffic. Each worker is planned for a tenth of the default load, so that one machine can show the whole range.

    seine up --dir D --workers 20..200 --tune worker_packets_per_s=25000
    seine ingest --dir D -r gen:rate=4M,seconds=180,load=day,alerts=20,cut=true --pace realtime --shed

![Traffic, workers and alert delay through a compressed day and a sudden doubling](scaling.svg)

Through the day's tenfold swing the pool averaged 121 workers and peaked at 194, which is 38% fewer worker-hours than a fixed pool of that
peak. A sudden doubling (`rate=1.5M,seconds=40,load=step`) had its 147 workers after 1 s. The slowest alerts took 0.6 and 1.1 s in two days,
and 0.3, 0.4, 2.1 and 3.3 s in four doublings; the last two came 10 s or more from the doubling, on a crowded machine. The plot shows the best runs.

The next cases are of 0.1.0 too. This release [chooses differently](../docs/operations.md#overload) what it refuses under overload.

| Case | Result |
|---|---|
| A worker node slowed to a twentieth, at 4 Mpps | It lost two thirds of its shards within 3 s. The slowest alert took 0.56 s. |
| One throttled worker, offered twice its top rate of 3.3 Mpps for 10 s, two runs | 3.2-3.8 Mpps were accepted, the slowest alert took 0.8-1.0 s, and refusals ended within 1 s. |
| A third run, in which the keepers stalled for 7 s | 1.7 Mpps were accepted, and the slowest alert took 7.5 s. |
| Overload with slow keepers as the bottleneck | The first 4 s of alerts took up to 3.8 s, and the rest about 1 s. |
| An elephant flow on a hot shard | Its tap lost 77% of its packets, and the other tap none. |
| `gen:rate=20k,seconds=400,taps=2,flood=20k` under `--memory 256MiB` | The largest process peaked at 183 MiB. A spoofed source costs 179 bytes in each replica of the store, and 37 on a worker. |

## Ways to share state
Each design was built for 0.1.0 and given the same kind of generated traffic, with 20 workers and 3 keepers on one slow 32-core machine. The CPU includes
the generator, and ranges are over two or three runs. `seine demo` repeats the first row, and `seine bench --pace max` the last.
[The journal](sharing.md) says where the others are.

| Design | Attacks missed | Store updates a packet | Packets a second | CPU a packet |
|---|---|---|---|---|
| Share nothing | 29-30% | 0 | Not timed | Not timed |
| A round trip to the store for each packet | None | 1.02 | 0.010M | 233,000-252,000 ns |
| Share all state, in batches | None | 1.006 | 4.5-4.6M | 1,420-1,440 ns |
| Share what the compiler finds, as Seine does | None | 0.005 | 17-19M | 300-350 ns |

Most planted attacks stop at exactly their rule's threshold, which is the hardest case for workers that share nothing. The round trip is to
Seine's own replicated store, so it is no measurement of vNIDS.

## Smaller parts
These are of 0.1.0, on busy 32-core machines. The first three rows are from a development build, on the 975,840 alerts (736 MB of JSON) of
`seine ingest -r gen:rate=1k,seconds=200,alerts=4900,taps=2`.

| What | Result |
|---|---|
| `seine alerts` | 3.1-5.2 s |
| `seine forward --once` | 5.7 s |
| `/api/alerts?limit=10000`, by `curl` | 84 ms |
| Chromium redraws the console for a made-up status of 1,000 nodes | 21 ms |
| One TLS connection with frames of 100 KiB to 4 MiB (`cargo run --release -p seine-net --example loopback`), CPU of both ends | 2.5-4.0 GB/s, 0.5-0.7 ns a byte |
| The same with frames of 200 bytes, 64 in flight; one at a time | 3.2-3.4 µs; 54-56 µs a frame |
| Frames flow again after a cut of 0.3 to 28 s (`--example recovery`, as root) | Within 0.9 s. With 2% loss, about 1 s on Linux 6.15 or later, and up to 4 s before. |
| The generator, on one thread (`cargo run --release -p seine-trace --example rate -- rate=62M,taps=32,tap=3`) | 30-66 ns a frame; 46-99 ns with `rate=2M,flows=40M,seconds=4` |
