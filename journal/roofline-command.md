# Measuring against the limits
Benchmarks of 10 s showed half of what keepers and workers cost after five minutes, and none showed how far a stage was from the hardware. `testing/roofline/run`
measures the machine's primitives, counts a mix's work, and runs a live cluster whose state it ages first.

## What it had to get right
- **The sender streams.** Six minutes at 1 Mpps are 270 GB. One thread deals the generator's frames to the senders by address pair, a few thousand ahead. A capture is laid over
  itself under new addresses until it has the rate.
- **Four senders for 1 Mpps.** With three, Suricata's socket slowed them to 0.89 Mpps.
- **The reference reads what was really sent.** At first it read the frames at their planned times, and 1 to 3 `guess_succeeded` subjects differed in each run, for 5a64161 too. Senders drift
  apart by milliseconds, so a login could pass the last guess of another pair. Each sender now notes when its batches left, and the recording is replayed in that order. No subject has differed since.

## What it taught
- **One thread's benchmarks flatter even with aged state.** c1707de had flat flows and columns at ingress, each 1.5 to 2 times as fast alone. Live, its workers took 266 ns against 264, and its ingress
  244 against 270. Each round of 200 ms starts with cold caches, frames come from other cores, and a live tap does work that the loop's benchmark left out. From then on changes were judged by a live profile.
- **The first touch of a page takes 13 µs on these virtual machines,** whose host takes free pages back. So a short run mostly measures how much memory a program touches. Huge pages that came sooner
  gained 11 to 14% when aged, and made a cluster on a file of 4M packets 1.4 to 1.9 times as dear.
- **Capture's figure is a difference of two runs** of senders that take 3,000 to 4,000 ns a frame, so it is uncertain by 100 to 200 ns. [A profile](capture-lanes.md) gives less.

## Runs
ns a packet for capture, ingress, keepers and workers, at 1 Mpps on virtual machines of 8 cores. Each line is one machine.

| Mix, age | 5a64161 | c1707de |
|---|---|---|
| Carrier, 300 s | 567, 245, 561, 231 | |
| Default, 300 s | 395, 173, 168, 85 | |
| Real, 300 s | 179, 232, 152, 159 | |
| Carrier, 120 s | 534, 270, 543, 264 | 254, 244, 285, 266 |
| Default, 120 s | 476, 205, 189, 96 | 193, 238, 136, 109 |
| Real, 120 s | 326, 336, 212, 216 | 289, 306, 184, 220 |

Files of 2.5 to 4M packets, written 4 KiB at a time, at full speed on one such machine. The three runs of each program took turns. Figures are ns a packet.

| Mix | Cluster: 5a64161 | e54bf78 | `detect`: 5a64161 | e54bf78 | Suricata, six runs |
|---|---|---|---|---|---|
| Default | 687, 721, 545 | 844, 756, 704 | 420, 410, 390 | 554, 346, 447 | 930 to 1,256 |
| Carrier | 1,420, 1,346, 1,359 | 1,582, 1,295, 940 | 716, 592, 691 | 729, 643, 493 | 1,823 to 2,903 |
| Real | 921, 925, 941 | 1,011, 846, 882 | 457, 370, 378 | 543, 394, 413 | 1,440 to 1,853 |

## The runs behind 0.4.0's figures
Aged 300 s and timed for 40. Each line is one machine, which ran Suricata, e54bf78 and 5a64161, and then 5a64161 and 0a0eb72. On one machine in three, old and new changed places.
Figures are ns a packet: the sum, and in brackets capture, ingress, keepers and workers. No cluster lost a frame or named another subject than its reference.

| Mix | Suricata | 5a64161 | e54bf78 | 5a64161 again | 0a0eb72 |
|---|---|---|---|---|---|
| Carrier | 2,871 | 1,600 | 880 | 1,694 (510, 286, 612, 286) | 871 (257, 219, 190, 206) |
| Carrier | 2,458 | 2,059 | 920 | 1,853 (578, 299, 674, 301) | 797 (139, 225, 225, 208) |
| Carrier | 2,467 | 2,111 | 992 | 1,847 (604, 299, 659, 285) | 810 (160, 223, 225, 202) |
| Default | 3,423 | 862 | 690 | 933 (464, 191, 184, 94) | 528 (157, 186, 102, 83) |
| Default | 2,301 | 1,026 | 787 | 1,007 (454, 225, 220, 108) | 503 (56, 228, 122, 98) |
| Default | 3,739 | 1,168 | 893 | Not finished | |
| Real | 2,630 | 1,232 | 707 | 1,408 (587, 343, 235, 243) | 737 (153, 265, 127, 191) |
| Real | 3,338 | 1,558 | 1,018 | 1,541 (628, 395, 257, 261) | 937 (390, 251, 118, 179) |
| Real | 2,716 | 2,026 | 1,380 | Not finished | |
| Carrier, 0.3 Mpps | 3,666 | 2,260 | 1,407 | 1,811 (482, 335, 660, 333) | 1,647 (378, 365, 525, 378) |
| Default, 0.3 Mpps | 2,487 | 1,359 | 1,113 | 1,267 (407, 285, 383, 192) | 930 (103, 301, 342, 185) |
| Real, 0.3 Mpps | 2,874 | 1,695 | 1,279 | 1,634 (478, 458, 389, 309) | 1,231 (254, 390, 322, 265) |

The two runs that did not finish were on the slowest machines, so the published ranges leave out what would probably have been the worst. In the run that gave 503, the senders were catching up at 1.1 Mpps.
Suricata cost more than on the machines of the first table, where its sum was 1,630 to 1,920. The cause is not known.

| Files, as above | Cluster: 5a64161 | 0a0eb72 | `detect`: 5a64161 | 0a0eb72 | Suricata, six runs |
|---|---|---|---|---|---|
| Default | 421, 429, 354 | 514, 394, 416 | 186, 288, 233 | 333, 243, 206 | 519 to 802 |
| Carrier | 973, 712, 666 | 804, 714, 489 | 417, 310, 310 | 476, 289, 236 | 930 to 1,618 |
| Real | 480, 539, 480 | 527, 457, 476 | 201, 232, 209 | 216, 216, 216 | 708 to 838 |

Four paced files of `rate=2M,seconds=3,scan=50k` took 533, 528 and 501 ns a packet. 5a64161 took 401, 453 and 434, and the baseline, fedd0cd, 874, 827 and 834. So this short run got a fifth dearer.

## What remains
On the carrier's mix, capture is at 1.4 to 5 times its limit, and the other three stages at about 20. The limits assume that memory is prefetched without cost and that caches are warm. Live, each stage wakes
five to fifty times a second to caches that the frames have emptied. [Ingress](tap-threads.md), [workers](flows-in-bursts.md) and [keepers](rounds.md) each account for their cycles, and their profiles are flat.
