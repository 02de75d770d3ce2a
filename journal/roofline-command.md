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
