# Figures of the builds before 0.7.0
These stood on [the performance page](../docs/performance.md) until 0.7.0. Unless a section says otherwise, a figure is of 0.6.0: the median of three runs, with their range in brackets, in ns of CPU a packet.
They ran on one virtual machine with 32 cores of an AMD EPYC. [Timing 0.6.0](timing-0.6.0.md) has each run.

## On a live tap
    seine bench live -r gen:seed=N,rate=1M,seconds=20,ipv6=0,uneven=0 --age 10 --rounds 1    # and with ,carrier

The frames cross a veth pair at 1 Mpps for 10 s, and the next 10 s are timed. *Capture* is what the kernel adds to the sender's time. It is the difference of two runs, so it is noisy, and so is the total.

| | Default | Carrier |
|---|---|---|
| Capture | 365 (312-424) | 407 (269-447) |
| Ingress | 240 (239-244) | 295 (284-304) |
| Keepers | 132 (130-133) | 222 (219-223) |
| Workers | 118 (118-125) | 307 (303-325) |
| **All** | **857 (809-914)** | **1,214 (1,103-1,289)** |
| All of 0.5.0, in turns with these | 899 (778-936) | 1,114 (985-1,163) |
| Median alert | 0.17 s (0.17-0.18) | 0.21 s (0.20-0.22) |
| Slowest alert | 0.34 s (0.33-0.34) | 0.35 s (0.34-0.35) |

State grows for minutes, and its cost with it: in earlier releases, keepers and workers took up to twice as much after five minutes as in a short run. A packet also costs more at lower rates.
[`testing/roofline/run`](../testing/roofline/README.md) measures a cluster that has aged for five minutes, also on a capture of your own.

## Since 0.6.0
    seine gen seed=N,rate=1M,seconds=20,taps=4,cut,carrier --out t
    seine bench --pace max -r t/tap0.pcap -r t/tap1.pcap -r t/tap2.pcap -r t/tap3.pcap

Three builds read the same files in turns, three times. *Now* is dc835ae5, and the first version has fewer rules.
Live taps, aged state and Suricata were not timed again. The journal has [each run](cost-with-compiled-plans.md).

| Mix | First version | 0.6.0 | Now | Against 0.6.0; the first |
|---|---|---|---|---|
| Default: `rate=2M,seconds=12` | 326 (304-439) | 537 (488-541) | 420 (410-455) | 0.78; 1.29 |
| Carrier | 695 (650-700) | 1,311 (1,292-1,347) | 816 (796-822) | 0.62; 1.17 |
| Scans: `rate=300k,carrier,alerts=3000` | 2,064 (1,964-2,101) | 5,350 (4,980-5,484) | 3,498 (3,267-3,558) | 0.65; 1.69 |

| The carrier mix | First version | 0.6.0 | Now | Against 0.6.0; the first |
|---|---|---|---|---|
| Ingress | 204 (178-215) | 367 (350-384) | 226 (215-244) | 0.62; 1.11 |
| Keepers | 269 (244-300) | 407 (404-423) | 142 (141-156) | 0.35; 0.53 |
| Workers, which now compute the store too | 216 (202-217) | 540 (521-554) | 432 (428-452) | 0.80; 2.00 |
| `seine detect`, in one process | 249 (235-290) | 1,026 (963-1,130) | 417 (410-592) | 0.41; 1.67 |
| Bytes for each open flow | 95 (95-95) | 165 (165-171) | 169 (167-169) | 1.02; 1.78 |
| Journal bytes a packet | 12.0 | 23.8 | 14.6 | 0.61; 1.22 |

Paced, 56d0cee3's journal took 17.2 bytes a packet.

On 16 cores, one tap's ingress drained a full ring of the carrier mix at 8.5 and 9.0 Mpps in two rounds, and lost nothing. The command is [`one_tap.py drain m.pcap --ingress-cores 0-15`](../testing/scale/README.md#one-tap).
A run that asked for 15 Mpps for a minute through the whole cluster had not ended after about 150 s, so it gives no sustained rate.

A release build takes 128 to 143 s on 32 cores.

## Against 0.5.0 and Suricata
    seine bench live -r gen:seed=N,rate=500k,seconds=50,ipv6=0,uneven=0 --age 20 --rounds 1 --side-by-side --program OLD --program NEW

Both releases watch the same frames at 0.5 Mpps, and the kernel's capture is left out. 0.6.0 does more, and costs more on every mix.

| Mix | 0.5.0 | 0.6.0 | Ratio |
|---|---|---|---|
| Default | 676 (663-727) | 705 (705-759) | 1.04 (1.04-1.06) |
| Carrier | 957 (945-1,031) | 1,056 (1,051-1,121) | 1.10 (1.09-1.12) |
| Scans: `rate=300k,carrier,alerts=3000`, where 42% of the packets are attacks | 4,231 (4,065-4,330) | 5,388 (4,996-5,780) | 1.24 (1.23-1.37) |
| Real flows from public test captures, on a busy machine | 831 (816-858) | 925 (921-973) | 1.13 (1.11-1.13) |

Suricata 8.0.9 ran beside them on that busy machine, with its parsers off and rules only for scans and FTP guessing. It took 1.7 (1.5-1.8) times the cluster's CPU on the carrier mix, and 0.89 (0.87-0.92) times on real flows.
Its one thread dropped up to 18% of the frames there, so these ratios are rough, and favour it.

## On files
    seine gen seed=N,rate=2M,seconds=10,taps=4,cut --out t
    seine bench -r t/tap0.pcap -r t/tap1.pcap -r t/tap2.pcap -r t/tap3.pcap    # and with --pace max

Four files of the default mix, held in memory, feed 20 workers on 4 nodes, and 3 keepers. The reference is the one process of `seine detect`.

| | Paced at 2 Mpps | At full speed |
|---|---|---|
| Ingress | 279 (265-291) | 243 (233-263) |
| Keepers | 132 (131-135) | 115 (114-117) |
| Workers | 108 (107-110) | 107 (107-111) |
| **All** | **518 (509-534)** | **470 (455-488)** |
| All of 0.5.0, in turns with these | 503 (502-566) | 410 (390-424) |
| The reference | 317 (299-319) | 327 (321-331) |
| Mpps, over 20M packets | | 12.0 (10.7-12.9) |
| Median alert | 0.20 s (0.18-0.20) | |
| Slowest alert | 0.39 s (0.36-0.40) | |
| Journal bytes a packet, in each replica | 7.9 (7.9-8.0) | 7.7 |
| Bytes a flow on workers | 248 (244-251) | 244 (242-250) |

On a file that is heavy with scans, `rate=100k,seconds=100,taps=1,cut,carrier,alerts=1000`, `seine detect` takes 2,249 (2,142-2,623), and that of 0.5.0 1,965 (1,872-2,297).

## Rescaling
    seine drill record --fault rescale,kill-worker-in-rescale --load rate=2M,flows=1500k,scan=50k,cut --every 25 -- --workers 60 --worker-nodes 6

In one run of a build shortly before 0.5.0, on 28 shared cores, the pool doubled to 120 workers and halved again in 4.9 s. Nothing was refused, and all alerts equalled the reference's. The slowest took 0.5 s, and 1.6 s when a worker node was killed in the move.

## Lists
These are of a development build after 0.5.0, on a machine whose cores were all busy, with random entries. [The journal](lists.md#runs) has each run.

| Entries | `seine lists load`, until the list is in force |
|---|---|
| 1,000 addresses | 0.6-0.8 s |
| 1 million addresses | 1.6-5.3 s |
| 1 million domains | 4.7-10.4 s |

In one run of `gen:rate=1M,seconds=610,cut` with `--pace realtime` on two cores, a million addresses were replaced every minute. The alerts equalled the reference's. Half took
under 0.3 s, 99% under 0.9 s, and the slowest 1.4 s. Control's log stayed under 45 MiB, and no node had over 70 MiB more memory than with one list throughout.

## Figures of 0.4.0
These were not measured again, and later releases take more CPU.

### Delay through faults
    seine drill record --load rate=1M,flows=2M,cut --every 9 --hold 4 -- --workers 8 --worker-nodes 4

| Fault, one run | Slowest alert |
|---|---|
| A worker node is killed; it freezes. | 1.5 s; 3.2 s |
| The leading keeper is killed; it freezes. | 1.8 s; 1.8 s |
| Another keeper freezes. | 2.6 s |
| Everything is killed for 4 s, and ingress must read 257M frames of its input again. | 21 s, which breaks the promise |

A frozen worker node with aged carrier traffic cost 4.5 to 5 s.

### Searching alerts
These are single runs of `seine alerts` in a development build on a busy machine, with 24.3 million alerts in the page cache.

| Search | Time |
|---|---|
| An address, a /24, a user or a domain, with up to 24 alerts | 0.12-0.17 s |
| A rule or a /16, with 2,000 to 3,000 scattered alerts | 0.2-0.75 s |
| The last 10 s, with 242,000 alerts | 1.0-1.1 s |
| Two /8s that are both common and never occur together, through the API | 3.0-3.9 s |

Each replica of the alert log keeps the index in memory. It takes 8 bytes for such an alert, and 29 for one with the built-in rules' evidence. A keeper took 24 s to reopen this log.
