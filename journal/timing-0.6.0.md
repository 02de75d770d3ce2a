# Timing 0.6.0
The aim was half of 0.5.0's CPU. The release takes more than 0.5.0 on every mix. [Performance](../docs/performance.md) has the commands.
Figures are ns a packet, and in brackets those of ingress, keepers and workers. Unless said, the machine had 32 cores and ran nothing else.

| Floor | Wanted | Got |
|---|---|---|
| CPU against 0.5.0: default, carrier, real flows, scans | 0.5 | 1.04, 1.10, 1.13, 1.24 |
| Against tuned Suricata: carrier, real flows | 3x, 2x | 1.7x, 0.9x |
| Scans in `detect` | 700 ns | 2,249 ns |
| One interface, drained from a full ring | 20 Mpps | Not measured |

Fixes of losses came first, and left under an hour for speed, from a start 15 to 26% above 0.5.0. The profile of 7ea0a62f was flat: no function had over 13% of its role.
The kernel was 26 to 53% of the keepers' time, and the rules led the rest, there and on workers. No run was aged for five minutes, and the roofline was not worked out again.
By the runs at 1 Mpps, 62 Mpps would keep 53 cores busy on the default mix, and 75 on the carrier's.

## Against 0.5.0: 1826335e and 3e16a89
The seeds are 60401 to 60403. One later commit changed code: 0ef78594, which probes a spool's disk. All frames came from the new generator.
The three mixes of a side-by-side round ran at once, and so did the two at 1 Mpps and `detect`. That makes both releases dearer: alone, 0.5.0's `detect` took 1,630 to 1,790.

| | Release | First | Second | Third |
|---|---|---|---|---|
| Side by side, default | 0.5.0 | 663 (257, 266, 140) | 727 (281, 295, 151) | 676 (262, 270, 144) |
| | 0.6.0 | 705 (279, 258, 168) | 759 (300, 274, 185) | 705 (275, 257, 173) |
| Carrier | 0.5.0 | 945 (288, 361, 296) | 1,031 (314, 394, 322) | 957 (291, 359, 308) |
| | 0.6.0 | 1,056 (336, 351, 369) | 1,121 (352, 368, 401) | 1,051 (330, 346, 375) |
| Scans | 0.5.0 | 4,231 (394, 2,350, 1,487) | 4,330 (421, 2,422, 1,487) | 4,065 (394, 2,285, 1,386) |
| | 0.6.0 | 5,780 (526, 3,560, 1,695) | 5,388 (505, 3,180, 1,704) | 4,996 (470, 2,949, 1,578) |
| Capture on those three | Both together | 779, 773, 714 | 811, 751, 588 | 742, 666, 477 |
| Slowest alert on those, s | 0.5.0 | 0.29, 0.37, 0.52 | 0.40, 0.42, 0.65 | 0.34, 0.33, 0.50 |
| | 0.6.0 | 0.31, 0.37, 0.69 | 0.42, 0.54, 0.75 | 0.33, 0.35, 0.62 |
| 1 Mpps with capture, default | 0.5.0 | 899 (243, 145, 101) | 778 (215, 131, 90) | 936 (228, 143, 97) |
| | 0.6.0 | 857 (244, 130, 118) | 809 (240, 132, 125) | 914 (239, 133, 118) |
| Carrier | 0.5.0 | 1,114 (271, 242, 243) | 985 (244, 209, 218) | 1,163 (267, 234, 252) |
| | 0.6.0 | 1,214 (284, 219, 303) | 1,103 (304, 223, 307) | 1,289 (295, 222, 325) |
| Files, paced | 0.5.0 | 566 (299, 169, 97) | 502 (267, 142, 93) | 503 (267, 144, 92) |
| | 0.6.0 | 534 (291, 131, 110) | 509 (265, 135, 108) | 518 (279, 132, 107) |
| Files, full speed | 0.5.0 | 424 (215, 118, 91) | 390 (206, 96, 88) | 410 (219, 102, 88) |
| | 0.6.0 | 488 (263, 117, 107) | 455 (233, 114, 107) | 470 (243, 115, 111) |
| Mpps there | 0.5.0; 0.6.0 | 13.7; 10.7 | 15.6; 12.9 | 14.1; 12.0 |
| The reference there | 0.5.0; 0.6.0 | 247; 331 | 248; 321 | 268; 327 |
| `detect` on scans | 0.5.0; 0.6.0 | 2,297; 2,249 | 1,965; 2,623 | 1,872; 2,142 |

The largest rise is the keepers' under scans, by 29 to 51%. It was not traced. Incidents and their tallies are new there, and are the first place to look.

## Against the baseline: 329e08df and fedd0cd
The same files, with the seeds 60301 to 60303. The baseline has fewer rules and readers, and raised 265 to 268 alerts where the release raises 281 to 283.

| | Release | First | Second | Third |
|---|---|---|---|---|
| Paced | Baseline | 658 (202, 292, 164) | 479 (168, 177, 133) | 493 (171, 183, 138) |
| | 0.6.0 | 608 (323, 154, 130) | 560 (294, 143, 122) | 621 (338, 150, 131) |
| Full speed | Baseline | 341 (141, 84, 116) | 293 (123, 68, 101) | 325 (135, 76, 113) |
| | 0.6.0 | 489 (245, 131, 112) | 480 (244, 121, 115) | 548 (303, 124, 120) |
| Mpps there | Baseline; 0.6.0 | 16.4; 11.4 | 17.0; 12.1 | 17.9; 10.1 |
| The reference there | Baseline; 0.6.0 | 153; 321 | 137; 317 | 153; 376 |

By the medians the release takes 1.2 times the baseline's CPU when paced, and 1.5 times at full speed.

## Real flows and Suricata: 0ef78594
Both mixes ran at once on eight cores of another machine, at a load of 60 to 95. The real flows are 2 GB made from the test captures of nDPI and Zeek, and the same in each round.
Suricata's cost is for each frame sent, so its drops make it look cheaper. Of 25M frames, 0.6.0 lost none, and 0.5.0 lost 82,306 in the first round of real flows.

| | Detector | First | Second | Third |
|---|---|---|---|---|
| Carrier | Suricata | 1,320, and dropped 18% | 1,699, and dropped 8% | 1,651, and dropped 1% |
|  | 0.5.0 | 838 (238, 318, 281) | 918 (261, 350, 307) | 870 (242, 324, 304) |
|  | 0.6.0 | 903 (290, 289, 325) | 993 (309, 321, 363) | 914 (285, 289, 340) |
| Real flows | Suricata | 847, and dropped 8% | 844, and dropped 1% | 826, and dropped 0% |
|  | 0.5.0 | 831 (342, 252, 238) | 858 (338, 263, 257) | 816 (329, 241, 245) |
|  | 0.6.0 | 921 (387, 226, 308) | 973 (406, 240, 327) | 925 (389, 218, 318) |

## Before the work on speed: 73ecd150
| Side by side, one round | 0.5.0 | 73ecd150 |
|---|---|---|
| Default | 843 (306, 369, 168) | 973 (337, 424, 213) |
| Carrier | 1,160 (341, 471, 348) | 1,380 (372, 539, 469) |
| `rate=500k,carrier,alerts=5000` | 5,103 (454, 3,024, 1,625) | 6,414 (494, 3,895, 2,024) |

On the last, the new build's slowest alert took 4.7 s, and 0.5.0's 0.9 s. That mix was not run again: the release's runs have 3,000 attacks a second, so that three rounds fit.
Two more rounds passed their time limit while the host was busy, and gave no figures. A run at 2 Mpps failed too, since the senders made the carrier mix at only 0.9 to 1.6 Mpps.

## Build flags and the allocator: none kept (a59f57a7)
The allocator is 4 to 8% of keepers and workers. Its largest part is one cache miss, on the next free block, so we tried loading a small block's neighbours ahead.

| Build | Files at full speed, in turns | `detect` on scans, all four at once, user seconds |
|---|---|---|
| As shipped | 497, 589, 762 | 19.8, 20.1, 11.9, 11.8, 16.9, 19.7 |
| `lto = "fat"` | 467, 550, 686 | 16.8, 18.9, 11.9, 12.9, 15.6, 18.9 |
| `target-cpu=x86-64-v3` | 622, 517, 757 | 18.5, 18.4, 11.1, 12.8, 16.5, 21.3 |
| Neighbours loaded ahead | 518, 492, 720 | 15.9, 19.2, 12.3, 11.8, 16.7, 20.0 |

The host's speed moved by half, so no gain is shown. Fat LTO may give 5%, and is worth a quieter trial. With five builds at once, it took 657 s against 479.

## The package
From a fresh copy of 1826335e, `cargo run --release -- demo` built and passed in 401 s. Installed with `cargo install`, and outside that copy, a cluster
took two files and saved the same 283 alerts as `seine detect`.
