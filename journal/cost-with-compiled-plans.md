# The cost with compiled plans, and the models on a quiet machine
Each set of runs had a virtual machine to itself, with 32 cores of an AMD EPYC and 128 GiB.

## Files at full speed
[Performance](figures-before-0.7.0.md#since-060) has the commands. 0.6.0 (fa3be70e) generated the files, with the seeds 10878 to 10880, and the builds ran in turns, each with its own default pool and rules.
dc835ae5 was built on that machine, in 143 s. The two old release builds were made on another and stripped, since a first try to build all three at once was stopped after 400 s.
No frame was refused, and the alerts were each build's reference's. 0.6.0 and dc835ae5 both had 324, 482 and 57,400, and fedd0cd had 309, 469 and 57,384.

Each cell has the three runs in their order. Costs are in ns a packet.

| | Whole cluster | Ingress | Keepers | Workers | `seine detect` | Bytes a flow |
|---|---|---|---|---|---|---|
| Default, fedd0cd | 439, 304, 326 | 150, 114, 133 | 156, 77, 85 | 132, 112, 108 | 136, 136, 146 | 123, 123, 123 |
| Default, 0.6.0 | 488, 541, 537 | 246, 258, 262 | 120, 134, 130 | 121, 150, 146 | 332, 353, 391 | 234, 238, 235 |
| Default, dc835ae5 | 420, 455, 410 | 193, 220, 191 | 82, 89, 79 | 145, 146, 140 | 220, 266, 251 | 204, 204, 204 |
| Carrier, fedd0cd | 695, 650, 700 | 178, 204, 215 | 300, 244, 269 | 217, 202, 216 | 249, 235, 290 | 95, 95, 95 |
| Carrier, 0.6.0 | 1,347, 1,292, 1,311 | 384, 367, 350 | 423, 404, 407 | 540, 521, 554 | 963, 1,026, 1,130 | 171, 165, 165 |
| Carrier, dc835ae5 | 796, 822, 816 | 226, 215, 244 | 142, 156, 141 | 428, 452, 432 | 417, 592, 410 | 169, 169, 167 |
| Scans, fedd0cd | 2,064, 1,964, 2,101 | 249, 249, 316 | 1,266, 1,168, 1,197 | 549, 546, 588 | 754, 711, 1,000 | 142, 142, 142 |
| Scans, 0.6.0 | 4,980, 5,350, 5,484 | 592, 589, 625 | 2,057, 2,320, 2,330 | 2,332, 2,441, 2,530 | 3,904, 4,283, 4,212 | 531, 530, 534 |
| Scans, dc835ae5 | 3,558, 3,498, 3,267 | 443, 400, 417 | 844, 871, 763 | 2,271, 2,226, 2,086 | 1,845, 2,083, 1,629 | 366, 367, 367 |

**The aim was missed.** It was 0.5, 0.5 and 0.4 of 0.6.0, and the medians give 0.78, 0.62 and 0.65. [56d0cee3](cost-with-runners.md) had 0.83, 0.91 and 0.89.
`seine detect` gained more than the cluster did. On the default mix, ingress is now the largest part, and on the other two the workers are.

## One tap
dc835ae5 ran `testing/scale/one_tap.py` on `seine gen seed=5,rate=1M,seconds=4,carrier --merged m.pcap`. The processors waited 40 s in all for their host during these and the last round of files, and under 1 s in each other round.

| Run | Result |
|---|---|
| `drain m.pcap --ingress-cores 0-15`, second and third rounds | 8.5 and 9.0 Mpps, at 639 and 635 ns of CPU a frame. The first round's line was not kept. All 12M frames of the three were accepted. |
| `sustain m.pcap --rounds 1`, which asks for 15 Mpps for 60 s | None. It had not ended after about 150 s, and was stopped. It had not hung: its senders had 900M frames to send, however long that took. They now stop in time. |
| `sustain m.pcap --rounds 1 --ring 1024` later, with 9f7cb68f and 2 s of that mix, all on four cores | 0.20 Mpps at a load of 96, and 0.54 Mpps at a load of 70 to 110, each for 60 s with every frame accepted. That was all that two shared cores could send. Ingress took 476 and 560 ns a frame, and the nodes 1,625 and 1,136. |

So the aim of draining 40 Mpps was missed, and 15 Mpps for a minute is not shown. `seine bench history --millions 1000` was not run, for lack of time.

## The scale models
These are the scripts from which [`testing/scale`](../testing/scale/README.md) was made. Six ran side by side, on four to eight cores of their own, **once each**, with 51253a0b and the seed 20954.

| Model | Holds | Slowest alert | Honest frames refused | Attacks missed |
|---|---|---|---|---|
| A tap is cut off for 25 s after a flood. | Yes | 3.0 s from its return; provisional 10.3 s | 0 | 0 of 1,878 |
| A flood moves to a new victim every 3 s. | No | 1.8 s | 0 | 0 of 3,072 |
| A keeper falls to a third of its speed. | No | 2.7 s | 0 | 0 of 2,872 |
| A flood is just under an eighth of the frames. | No | 14.9 s | 26.8% | 1,054 of 3,072 |
| An overload of 1.5 times | No | 11.5 s | 65% once settled, where 33% would do | 1,230 of 2,625 |
| A worker node falls to a third of its speed. | No | 153.7 s | 0 | 1,365 of 2,872, with the cluster still 60 s behind when the run ended |

In the five throttled models, a worker node's share came to 0.10 to 0.14 cores, and the slow one's to 0.034. The models warn that a node under 0.1 is taken for stalled. That may explain the worst rows, but none was traced.

The model of 300,000 scanners ran three times on six cores, with a4a1505b. It does not hold, since it allows 1 s. Every scanner was named, and no frame was refused.
The other six were started beside it, but ended before their traffic began, because that machine lacked `nft`.

| Seed | Slowest alert | Attacks missed |
|---|---|---|
| 26714 | 4.7 s | 0 of 1,674 |
| 29415 | 4.0 s | 0 of 2,201 |
| 23884 | 4.7 s | 0 of 2,201 |
