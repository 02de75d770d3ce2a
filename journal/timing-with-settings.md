# Timing with a carrier's settings
These are all the runs behind the figures of [Performance](../docs/performance.md), and each change's own gain. *0.7.0* is a2156509, the *first* version fedd0cd, the *start* of this work 4c152b40, and the *last* code f28de793.
One fix to keepers' leads (9dbd9f9a) came after it and is not timed. Costs are in ns of CPU a packet.

## The result
**All three aims were missed.** These are medians of three rounds' ratios, with their ranges.

| | Aim | The start | The last code | Its guided build |
|---|---|---|---|---|
| Today, all on, against 0.7.0 | 0.7 | 1.03 (1.02-1.07) | 0.84 (0.84-0.87) | 0.80 (0.77-0.81) |
| Real flows, against 0.7.0 | 0.7 | 0.96 (0.94-1.03) | 0.95 (0.91-1.00) | 0.88 (0.87-0.90) |
| Live real flows, against Suricata | 1.2 | 1.50, 1.53 | 1.40 (1.39-1.41) | 1.30 (1.28-1.32) |

0.7.0 itself was 1.49 (1.45-1.52) times Suricata here. It had been 1.67 on the former real flows, so **most of that row's fall comes from the mix, and not from the code.**
With the settings off, only scans gain beyond the noise among the generated mixes, and there `detect` takes 2 to 11% more.

What stands in the way:
- **On `today`, workers are 60% of the cost.** The aim is about 1,360 ns, and workers alone take 971. No single change gave the cluster over 6% at the median.
- **On real flows nothing large changed.** Ingress takes 451 ns and workers 492, where the first version's take 293 and 179. The aim is about 870 for all tiers. Instructions fell by 7% in ingress and 6% in `detect`.
- The fixes for bugs since 0.7.0 had first to be paid for: the start's workers took 1.10, 1.15, 1.08 times 0.7.0's on `today` with all on.

## The method, and what was wrong with it
Each batch had a quiet virtual machine to itself: 32 cores of an AMD EPYC, 128 GiB and Linux 6.18. All builds were made there by `cargo build --release`. In every run on files no frame was refused, and the alerts equalled those of that build's `seine detect`.

- **Real flows changed.** One capture of WinRM had been 22% of their frames, so `mix.py` now caps each capture's share. The largest is now 3 to 4%. The captures are those of nDPI 4.2 from Debian, with 36 packets a flow. The changes were tuned on a newer nDPI's, with 24, so these flows were largely unseen.
- **The archiver writes late,** and a short run ended before it did. `tiers.py` waits for it, and adds only the archiver's CPU from that wait. A round's references run at once, after the clusters.
- **Taking turns cannot show a gain under a tenth.** The machine was quiet, but its host was not. One build of the start took 2,200, 2,321 and 1,738 ns in three runs in a row. In the first batch of single changes, a change to ingress alone moved workers by 17%.
- So later batches ran all their builds **at once,** each with 4 workers and its data in memory. Untouched workers and keepers then mostly agree within 4%, though once only within 15%. Ingress on real flows still differs by a tenth, and the archiver by a fifth. Those figures compare only within a round.
- A build takes a minute of the whole machine, so some neighbouring commits share a row. The changes for live taps, faults and delays have no row, and their own files have their figures.
- **Many runs with all on stalled for 1 to 5 s,** as their Mpps show: 2 of 12 in the first batch, and 14 of 27 when nine builds took turns. The stalls came in series, whatever the build, and each such run writes 1.5 GB, so a throttled disk is likely. It is not traced. None came in the last batch, and none in 0.7.0's seven runs.

## Each change by itself
Each figure is one round's CPU over that of the build before. Read a row as a gain only if all three rounds agree.

### In turns, with 20 workers
These are within the noise, except perhaps marked events. [Ingress](ingress-by-its-instructions.md) and [rules](marks-and-cold-plans.md) have counts of instructions and finer measures. The commits from d403eebf to 8b36121b do not compile, so those builds had 8b36121b's one line.

| Change | Against | Tier | Today, all on: the tier | The cluster | Real flows: the tier | The cluster |
|---|---|---|---|---|---|---|
| Nine changes to admission and recovery, which should cost nothing here (3f698776) | 4c152b40 | Workers | 1.01, 1.00, 0.98 | 1.02, 1.00, 0.99 | 1.01, 0.93, 1.02 | 0.96, 0.99, 0.96 |
| Sieves for lists (d77c52c1) | 3f698776 | Workers | 1.12, 1.01, 1.02 | 1.10, 1.01, 1.01 | | |
| Marked events (f701a5e3) | d77c52c1 | Workers | 0.88, 0.96, 0.98 | 0.91, 0.98, 1.02 | | |
| A plan's cold parts (51f2213a) | f701a5e3 | Workers | 1.02, 0.99, 0.95 | 1.01, 1.02, 0.95 | | |
| Those three together (51f2213a) | 3f698776 | Workers | 1.00, 0.96, 0.95 | 1.01, 1.00, 0.98 | 0.85, 1.12, 1.09 | 0.91, 1.04, 1.08 |
| Ingress's heap on huge pages, later undone (e2a9f199) | 51f2213a | Ingress | 1.01, 0.87, 0.91 | 1.01, 0.95, 0.98 | 0.93, 0.99, 1.02 | 0.94, 1.00, 1.01 |
| Three loops over payloads (0886a00b) | e2a9f199 | Ingress | | | 0.99, 1.03, 1.03 | 1.06, 1.12, 1.12 |
| Fewer line ends (41fa70f1) | 0886a00b | Ingress | | | 0.97, 1.02, 0.92 | 0.93, 0.99, 0.96 |
| Those two together (41fa70f1) | e2a9f199 | Ingress | 0.91, 1.02, 1.04 | 1.00, 1.00, 1.02 | 0.96, 1.05, 0.95 | 0.99, 1.11, 1.08 |
| Gauges in columns (3e5b1c55) | 41fa70f1 | Ingress | 1.22, 0.91, 0.99 | 1.13, 0.96, 1.00 | | |
| QUIC's keys from blocks (252f4820) | 3e5b1c55 | Ingress | 0.87, 1.03, 0.93 | 0.95, 1.05, 0.97 | | |

### At once
| Change | Against | Tier | Today, all on: the tier | The cluster | Real flows: the tier | The cluster |
|---|---|---|---|---|---|---|
| Packed records in the archiver (b7240655) | 22134159 | Archiver | 0.81, 0.82, 0.81 | 1.08, 1.00, 0.91 | | |
| Records' texts in a row (07aae5f1) | b7240655 | Workers | 0.88, 0.92, 0.97 | 0.90, 0.94, 1.00 | | |
| Held segments with no filler, and their run (two commits) (d11f3eeb) | 07aae5f1 | Workers | 1.02, 1.03, 1.05 | 1.01, 1.02, 1.03 | 0.92, 0.97, 0.96 | 1.00, 0.98, 0.94 |
| One search for a flow's first sight, and no minor flags (two) (eaceaef1) | d11f3eeb | Workers | 0.95, 0.96, 0.91 | 0.97, 0.96, 0.95 | 1.02, 1.02, 0.97 | 0.98, 0.99, 1.00 |
| Loading ahead, and larger buffers (two), later mostly undone (b896cc82) | eaceaef1 | Workers | 1.06, 1.03, 1.05 | 1.04, 1.02, 1.01 | 1.01, 0.98, 1.02 | 0.99, 0.99, 0.98 |
| Workers' heaps on huge pages (8c272a33) | b896cc82 | Workers | 0.96, 0.97, 1.00 | 0.97, 0.97, 1.00 | 0.94, 0.97, 0.97 | 1.01, 0.99, 1.03 |
| Rarer sweeps, and shared machine code (cde905c6) | 8c272a33 | Workers | 0.98, 0.96, 0.96 | 1.00, 0.97, 0.98 | 0.97, 1.02, 0.98 | 1.02, 0.99, 0.98 |
| No ports in plans, and plans chosen together (three) (5e6632e5) | cde905c6 | Workers | 1.00, 0.98, 0.98 | 1.00, 1.01, 0.99 | 0.99, 0.94, 0.98 | 0.92, 0.98, 1.02 |
| Compressed checkpoints, with the cut of reports and narrower pulls (three) (a1d8b546) | 5e6632e5 | Keepers | 0.92, 0.89, 0.93 | 0.99, 0.99, 1.01 | 1.01, 0.97, 0.97 | 1.07, 1.02, 0.96 |
| The same (a1d8b546) | 5e6632e5 | Workers | 1.02, 1.03, 1.03 | 0.99, 0.99, 1.01 | 1.04, 1.07, 1.05 | 1.07, 1.02, 0.96 |
| Threads that sleep, and fewer idle calls (with one for tight disks) (686ef024) | a1d8b546 | Workers | 0.97, 1.01, 1.00 | 0.97, 1.01, 0.99 | 1.00, 0.99, 0.96 | 0.96, 1.00, 0.99 |

Loading ahead had gained 2% of a shard's time on one core, and here it lost 3 to 6% of workers on `today`. So 21148e83 took most of it back, which was not timed by itself. Held segments gain on real flows, and cost workers 2 to 5% on `today`. Compression moves CPU from keepers to workers, and is there for [the disks](compressed-state.md).

| Change | Against | Tier | Today, all on: the tier | The cluster | Real flows: the tier | The cluster |
|---|---|---|---|---|---|---|
| Packed gauges, and windows with no bounds checks (two) (91ee85a6) | a09b2b72 | Keepers | 0.96, 0.94, 0.95 | 1.00, 0.99, 0.99 | 0.99, 1.03, 1.02 | 0.97, 1.03, 1.00 |
| The same (91ee85a6) | a09b2b72 | Ingress | 1.00, 0.99, 1.00 | 1.00, 0.99, 0.99 | 0.95, 0.96, 0.98 | 0.97, 1.03, 1.00 |
| Slices on huge pages, in place of the whole heap (3378654d) | 91ee85a6 | Ingress | 1.01, 1.05, 1.06 | 1.00, 1.01, 1.01 | 1.17, 1.04, 0.97 | 1.06, 1.00, 0.98 |
| Small sets of ports, and joined writes (two) (23ea71c5) | 3378654d | Ingress | 0.99, 0.98, 0.96 | 1.00, 1.00, 1.01 | 0.85, 1.03, 0.99 | 0.94, 1.01, 1.01 |
| The archiver's short loops, and its small pages (two) (95d08cee) | 23ea71c5 | Archiver | 1.21, 1.17, 1.08 | 1.00, 1.01, 1.00 | | 1.03, 0.95, 1.00 |
| In the same build: a checkpoint's trial with no tables (95d08cee) | 23ea71c5 | Workers | 0.98, 1.00, 0.99 | 1.00, 1.01, 1.00 | 1.05, 0.96, 0.98 | 1.03, 0.95, 1.00 |
| Direct calls from machine code, and a cell's largest rule (two) (b927a8eb) | 95d08cee | Workers | 1.01, 0.97, 1.01 | 0.99, 0.98, 1.01 | 0.94, 1.02, 0.98 | 0.98, 1.02, 1.00 |

Packed gauges took the journal from 23.7 to 22.3 bytes a packet. **The other changes of this batch show no gain in the whole cluster,** though each had shown one in its own stage. Slices on huge pages and the archiver's two changes may be small losses.

## The build
| The start, against its usual build | Today, all on | Real flows |
|---|---|---|
| Fat LTO | 1.02, 0.99, 1.03 | 0.99, 1.05, 1.07 |
| Guided by a profile | 0.93, 0.89, 0.93 | 0.92, 1.06, 0.99 |

- **Fat LTO gains nothing.** It built for 766 s, beside four other builds of which the usual ones took 310 s at most. So the profile stays as it is. One unit for every crate was not tried, since fat LTO already inlines across them.
- **The guided build** of the last code took 0.92, 0.96, 0.93 of the usual one on `today` with all on, 0.91, 0.97, 0.93 on real flows, and 0.93, 0.92, 0.93 live. It was trained on generated traffic alone. The script took 344 s, beside three other builds at a lower priority.
- `seine down` kills its nodes, so they would write no profile. LLVM's continuous mode maps the counters to a file, and needs no change to the program. Its files at first read as "truncated", until the profile of values was turned off. So indirect calls are not promoted, and what that loses is not measured.

## Instructions
These are the [budgets'](../testing/budget/README.md) counts for a frame. The two new traces ran 20 times each, four at once on a crowded machine, and stayed within 2% of their budgets. The public captures that CI has give a narrow mix: three of them are three quarters of its frames.

| Trace | `detect`: former budget | Start | Last | Ingress: former budget | Start | Last |
|---|---|---|---|---|---|---|
| `campus` | 1,786 | 1,934 | 1,948 | 1,420 | 1,511 | 1,418 |
| `today` | 3,179 | 3,366 | 3,387 | 1,531 | 1,590 | 1,503 |
| `attacks` | 7,201 | 7,560 | 7,607 | 1,978 | 2,051 | 1,968 |
| `all-on` | | 5,943 | 5,774 | | 3,066 | 2,805 |
| `real` | | 4,593 | 4,328 | | 3,103 | 2,871 |

The budgets are the counts of b927a8eb, within 3% of the last. So those of `detect` on the three older traces rose by 6 to 9%, nearly all of it before the start.

## Every run
Builds stand in the order of their turns. Real flows were 5 GB, or 4 GB in the last batch of single changes.

### The last code
| Mix, seed | Build | Cluster | Ingress | Keepers | Workers | Archiver | `detect` | Journal bytes | Mpps |
|---|---|---|---|---|---|---|---|---|---|
| Today, all on, 489020 | Last | 1570 | 351 | 187 | 943 | 89 | 858 | 22.2 | 9.0 |
| | Guided | 1443 | 320 | 169 | 855 | 99 | 810 | 22.2 | 9.4 |
| | 0.7.0 | 1876 | 437 | 227 | 1102 | 110 | 868 | 24.0 | 7.3 |
| Today, all on, 730752 | Last | 1634 | 373 | 195 | 971 | 95 | 860 | 22.2 | 8.1 |
| | Guided | 1570 | 345 | 193 | 927 | 105 | 747 | 22.2 | 8.6 |
| | 0.7.0 | 1943 | 449 | 243 | 1136 | 115 | 886 | 24.1 | 7.5 |
| Today, all on, 648052 | Last | 1707 | 384 | 201 | 1023 | 99 | 867 | 22.1 | 8.1 |
| | Guided | 1580 | 353 | 187 | 930 | 110 | 790 | 22.1 | 8.5 |
| | 0.7.0 | 1966 | 485 | 243 | 1115 | 123 | 912 | 24.0 | 6.8 |
| Real flows, 134470 | First | 608 | 295 | 134 | 179 | | 275 | 9.4 | 3.4 |
| | Last | 1267 | 514 | 198 | 555 | | 773 | 25.6 | 1.9 |
| | Guided | 1147 | 469 | 190 | 488 | | 745 | 25.6 | 2.1 |
| | 0.7.0 | 1268 | 502 | 199 | 567 | | 786 | 25.6 | 1.9 |
| Real flows, 81541 | First | 573 | 274 | 129 | 170 | | 266 | 9.7 | 3.7 |
| | Last | 1130 | 451 | 187 | 492 | | 799 | 25.5 | 2.2 |
| | Guided | 1091 | 467 | 177 | 447 | | 789 | 25.5 | 2.1 |
| | 0.7.0 | 1247 | 516 | 201 | 530 | | 806 | 25.5 | 1.9 |
| Real flows, 195252 | First | 629 | 293 | 149 | 187 | | 257 | 9.7 | 3.4 |
| | Last | 1115 | 448 | 187 | 480 | | 782 | 25.7 | 2.2 |
| | Guided | 1034 | 454 | 157 | 423 | | 688 | 25.7 | 2.2 |
| | 0.7.0 | 1169 | 500 | 177 | 492 | | 788 | 25.7 | 2.0 |
| Today, 859479 | First | 892 | 251 | 396 | 245 | | 552 | 12.8 | 10.6 |
| | 0.7.0 | 1074 | 296 | 188 | 590 | | 781 | 15.4 | 8.8 |
| | Last | 1099 | 304 | 165 | 630 | | 825 | 15.4 | 9.4 |
| Today, 762706 | First | 778 | 220 | 339 | 219 | | 446 | 12.8 | 11.8 |
| | 0.7.0 | 873 | 233 | 139 | 501 | | 665 | 15.5 | 11.1 |
| | Last | 983 | 279 | 149 | 555 | | 683 | 15.5 | 10.4 |
| Today, 281314 | First | 740 | 208 | 320 | 212 | | 392 | 12.8 | 13.1 |
| | 0.7.0 | 946 | 247 | 148 | 551 | | 621 | 15.3 | 11.5 |
| | Last | 884 | 252 | 136 | 496 | | 584 | 15.3 | 11.1 |
| Default, 50354 | First | 445 | 201 | 103 | 141 | | 234 | 5.5 | 15.7 |
| | 0.7.0 | 548 | 272 | 94 | 182 | | 358 | 9.2 | 11.3 |
| | Last | 543 | 278 | 94 | 171 | | 357 | 9.2 | 10.9 |
| Default, 440787 | First | 326 | 141 | 76 | 109 | | 155 | 5.5 | 25.6 |
| | 0.7.0 | 458 | 242 | 79 | 137 | | 235 | 9.1 | 13.6 |
| | Last | 403 | 208 | 68 | 127 | | 248 | 9.1 | 16.0 |
| Default, 664372 | First | 366 | 179 | 76 | 111 | | 183 | 5.6 | 18.6 |
| | 0.7.0 | 407 | 205 | 71 | 131 | | 273 | 9.4 | 15.6 |
| | Last | 438 | 226 | 78 | 134 | | 287 | 9.4 | 12.9 |
| Carrier, 502989 | First | 762 | 266 | 258 | 238 | | 262 | 12.1 | 12.8 |
| | 0.7.0 | 729 | 228 | 122 | 379 | | 430 | 14.6 | 13.1 |
| | Last | 673 | 204 | 112 | 357 | | 440 | 14.6 | 12.4 |
| Carrier, 1036021 | First | 567 | 185 | 199 | 183 | | 286 | 12.0 | 18.8 |
| | 0.7.0 | 734 | 227 | 122 | 385 | | 483 | 14.5 | 12.6 |
| | Last | 728 | 221 | 125 | 382 | | 515 | 14.5 | 11.6 |
| Carrier, 1040023 | First | 683 | 236 | 236 | 211 | | 283 | 12.0 | 14.0 |
| | 0.7.0 | 758 | 239 | 125 | 394 | | 525 | 14.6 | 12.2 |
| | Last | 749 | 236 | 124 | 389 | | 535 | 14.6 | 11.7 |
| Scans, 815670 | First | 2005 | 308 | 1099 | 598 | | 843 | 21.8 | 3.8 |
| | 0.7.0 | 3572 | 390 | 828 | 2354 | | 2074 | 26.8 | 2.9 |
| | Last | 2717 | 311 | 645 | 1761 | | 2260 | 26.8 | 3.5 |
| Scans, 492729 | First | 1867 | 274 | 1024 | 569 | | 1001 | 22.0 | 4.8 |
| | 0.7.0 | 3399 | 340 | 803 | 2256 | | 2286 | 27.0 | 3.2 |
| | Last | 3002 | 350 | 687 | 1965 | | 2335 | 27.0 | 3.3 |
| Scans, 742429 | First | 2009 | 312 | 1134 | 563 | | 886 | 22.0 | 4.0 |
| | 0.7.0 | 3377 | 346 | 788 | 2243 | | 1916 | 27.0 | 3.3 |
| | Last | 2922 | 333 | 700 | 1889 | | 2123 | 27.0 | 3.3 |

Live, all four watched the same real flows at 0.41 Mpps. Nobody lost a frame, and each cluster's slowest alert took 0.28 to 0.30 s.

| Seed | Suricata | 0.7.0 (ingress, keepers, workers) | Last | Guided |
|---|---|---|---|---|
| 134470 | 982 | 1497 (566, 308, 623) | 1387 (522, 275, 590) | 1292 (501, 251, 540) |
| 81541 | 998 | 1450 (529, 305, 616) | 1388 (532, 277, 579) | 1279 (491, 251, 537) |
| 195252 | 968 | 1442 (523, 305, 614) | 1360 (510, 275, 575) | 1259 (495, 244, 520) |

### The start
The first round is from a batch that then failed for want of captures, and is in no ratio above.

| Mix, seed | Build | Cluster | Ingress | Keepers | Workers | Archiver | `detect` | Journal bytes | Mpps |
|---|---|---|---|---|---|---|---|---|---|
| Today, all on, 860082 | 0.7.0 | 1893 | 415 | 228 | 1078 | 172 | 816 | 24.0 | 7.8 |
| | Start | 2098 | 377 | 266 | 1295 | 160 | 949 | 24.0 | 6.4 |
| Today, all on, 610357 | 0.7.0 | 2077 | 540 | 246 | 1161 | 130 | 938 | 24.0 | 6.3 |
| | Fat LTO | 2165 | 490 | 247 | 1299 | 129 | 1077 | 24.0 | 6.7 |
| | Guided | 1962 | 441 | 240 | 1154 | 127 | 943 | 24.0 | 6.9 |
| | Start | 2118 | 469 | 243 | 1278 | 128 | 1103 | 24.0 | 7.0 |
| Today, all on, 73772 | 0.7.0 | 1944 | 486 | 231 | 1109 | 118 | 910 | 24.1 | 6.9 |
| | Fat LTO | 2064 | 472 | 235 | 1232 | 125 | 1070 | 24.1 | 6.9 |
| | Guided | 1857 | 397 | 233 | 1112 | 115 | 928 | 24.1 | 7.4 |
| | Start | 2082 | 424 | 250 | 1273 | 135 | 1088 | 24.2 | 2.9 |
| Today, all on, 905767 | 0.7.0 | 1885 | 464 | 228 | 1086 | 107 | 896 | 23.9 | 7.5 |
| | Fat LTO | 1999 | 447 | 230 | 1203 | 119 | 1074 | 23.9 | 7.5 |
| | Guided | 1804 | 410 | 220 | 1067 | 107 | 965 | 23.9 | 7.5 |
| | Start | 1947 | 424 | 232 | 1170 | 121 | 1041 | 24.0 | 2.6 |
| Real flows, 20450 | First | 656 | 351 | 129 | 176 | | 276 | 9.5 | 2.8 |
| | 0.7.0 | 1341 | 548 | 205 | 588 | | 774 | 25.3 | 1.8 |
| | Fat LTO | 1274 | 545 | 186 | 543 | | 843 | 25.3 | 1.8 |
| | Guided | 1186 | 488 | 189 | 509 | | 795 | 25.3 | 2.0 |
| | Start | 1291 | 516 | 199 | 576 | | 852 | 25.3 | 1.9 |
| Real flows, 37641 | First | 576 | 287 | 125 | 164 | | 276 | 9.3 | 3.5 |
| | 0.7.0 | 1235 | 523 | 190 | 522 | | 856 | 25.3 | 1.9 |
| | Fat LTO | 1343 | 549 | 203 | 591 | | 925 | 25.3 | 1.8 |
| | Guided | 1355 | 650 | 190 | 515 | | 824 | 25.3 | 1.5 |
| | Start | 1278 | 534 | 189 | 555 | | 948 | 25.3 | 1.8 |
| Real flows, 178932 | First | 607 | 300 | 130 | 177 | | 259 | 9.6 | 3.3 |
| | 0.7.0 | 1194 | 499 | 177 | 518 | | 790 | 24.9 | 2.0 |
| | Fat LTO | 1204 | 519 | 178 | 507 | | 807 | 24.9 | 1.9 |
| | Guided | 1114 | 479 | 170 | 465 | | 762 | 24.9 | 2.0 |
| | Start | 1125 | 479 | 165 | 481 | | 791 | 24.9 | 2.0 |

| Live, seed | Suricata | 0.7.0 (ingress, keepers, workers) | Start | Guided |
|---|---|---|---|---|
| 20450 | 988 | 1433 (528, 302, 603) | 1478 (557, 302, 619) | 1377 (540, 277, 559) |
| 37641 | 1038 | 1575 (589, 324, 663) | 1590 (605, 321, 664) | 1476 (580, 291, 604) |

These are from a batch in which no other build compiled.

| Mix, seed | Build | Cluster | Ingress | Keepers | Workers | Archiver | `detect` | Journal bytes | Mpps |
|---|---|---|---|---|---|---|---|---|---|
| Today, all on, 238061 | Start | 2200 | 489 | 248 | 1346 | 117 | 1105 | 24.0 | 7.0 |
| Today, all on, 92235 | Start | 2321 | 515 | 267 | 1419 | 120 | 1036 | 23.9 | 6.2 |
| Today, all on, 595948 | Start | 1738 | 366 | 203 | 1071 | 98 | 887 | 24.1 | 8.5 |
| Real flows, 72160 | Start | 1331 | 591 | 193 | 547 | | 817 | 25.1 | 1.6 |
| Real flows, 299291 | Start | 1197 | 532 | 180 | 485 | | 785 | 25.3 | 1.8 |
| Real flows, 148232 | Start | 1147 | 529 | 163 | 455 | | 789 | 25.1 | 1.8 |

### Single changes in turns
| Mix, seed | Build | Cluster | Ingress | Keepers | Workers | Archiver | `detect` | Journal bytes | Mpps |
|---|---|---|---|---|---|---|---|---|---|
| Today, all on, 24723 | 4c152b40 | 1723 | 371 | 202 | 1045 | 105 | 1112 | 24.0 | 3.8 |
| | 3f698776 | 1752 | 370 | 216 | 1055 | 111 | 1106 | 24.1 | 2.8 |
| | d77c52c1 | 1922 | 397 | 241 | 1181 | 103 | 988 | 24.0 | 3.5 |
| | f701a5e3 | 1758 | 381 | 221 | 1037 | 119 | 1045 | 23.9 | 8.2 |
| | 51f2213a | 1777 | 391 | 225 | 1053 | 108 | 952 | 23.9 | 8.3 |
| | e2a9f199 | 1787 | 396 | 219 | 1058 | 114 | 1128 | 24.0 | 3.8 |
| | 41fa70f1 | 1779 | 360 | 229 | 1062 | 128 | 943 | 24.1 | 2.8 |
| | 3e5b1c55 | 2002 | 439 | 256 | 1175 | 132 | 1083 | 24.0 | 3.8 |
| | 252f4820 | 1901 | 383 | 234 | 1156 | 128 | 894 | 23.9 | 7.9 |
| Today, all on, 495735 | 252f4820 | 1808 | 354 | 221 | 1113 | 120 | 924 | 24.0 | 8.0 |
| | 3e5b1c55 | 1724 | 343 | 212 | 1060 | 109 | 925 | 24.0 | 8.3 |
| | 41fa70f1 | 1790 | 378 | 226 | 1080 | 106 | 948 | 24.0 | 4.9 |
| | e2a9f199 | 1793 | 370 | 261 | 1045 | 117 | 989 | 24.1 | 2.5 |
| | 51f2213a | 1891 | 423 | 237 | 1106 | 125 | 989 | 24.1 | 4.0 |
| | f701a5e3 | 1857 | 394 | 228 | 1117 | 118 | 949 | 24.0 | 7.6 |
| | d77c52c1 | 1893 | 387 | 231 | 1163 | 112 | 1010 | 24.0 | 7.2 |
| | 3f698776 | 1882 | 382 | 235 | 1153 | 112 | 1018 | 24.1 | 3.0 |
| | 4c152b40 | 1879 | 399 | 218 | 1155 | 107 | 1017 | 24.1 | 2.8 |
| Today, all on, 126476 | 4c152b40 | 1885 | 399 | 220 | 1157 | 109 | 1038 | 24.0 | 7.6 |
| | 3f698776 | 1870 | 391 | 219 | 1139 | 121 | 972 | 24.0 | 7.7 |
| | d77c52c1 | 1897 | 402 | 222 | 1157 | 116 | 1055 | 24.0 | 7.7 |
| | f701a5e3 | 1939 | 444 | 237 | 1137 | 121 | 988 | 24.0 | 7.4 |
| | 51f2213a | 1836 | 414 | 228 | 1082 | 112 | 924 | 24.0 | 4.1 |
| | e2a9f199 | 1802 | 377 | 230 | 1082 | 113 | 962 | 24.2 | 2.9 |
| | 41fa70f1 | 1841 | 393 | 227 | 1103 | 118 | 907 | 24.1 | 3.6 |
| | 3e5b1c55 | 1848 | 391 | 229 | 1112 | 116 | 927 | 24.0 | 8.0 |
| | 252f4820 | 1799 | 365 | 225 | 1097 | 112 | 945 | 24.0 | 7.7 |
| Real flows, 144110 | 4c152b40 | 1415 | 586 | 215 | 614 | | 821 | 25.1 | 1.7 |
| | 3f698776 | 1357 | 512 | 224 | 621 | | 832 | 25.1 | 1.9 |
| | 51f2213a | 1233 | 520 | 184 | 529 | | 825 | 25.1 | 1.9 |
| | e2a9f199 | 1164 | 484 | 184 | 496 | | 822 | 25.1 | 2.0 |
| | 0886a00b | 1237 | 480 | 197 | 560 | | 791 | 25.1 | 2.0 |
| | 41fa70f1 | 1149 | 465 | 174 | 510 | | 842 | 25.1 | 2.1 |
| Real flows, 126041 | 41fa70f1 | 1270 | 500 | 202 | 568 | | 804 | 25.3 | 1.9 |
| | 0886a00b | 1284 | 492 | 215 | 577 | | 811 | 25.3 | 2.0 |
| | e2a9f199 | 1145 | 478 | 179 | 488 | | 844 | 25.3 | 2.0 |
| | 51f2213a | 1146 | 481 | 171 | 494 | | 808 | 25.3 | 2.0 |
| | 3f698776 | 1107 | 489 | 175 | 443 | | 814 | 25.3 | 2.0 |
| | 4c152b40 | 1123 | 483 | 164 | 476 | | 853 | 25.3 | 2.0 |
| Real flows, 18172 | 4c152b40 | 1119 | 524 | 158 | 437 | | 979 | 25.3 | 1.9 |
| | 3f698776 | 1079 | 476 | 158 | 445 | | 920 | 25.3 | 2.0 |
| | 51f2213a | 1166 | 497 | 182 | 487 | | 890 | 25.3 | 2.0 |
| | e2a9f199 | 1174 | 506 | 170 | 498 | | 972 | 25.3 | 1.9 |
| | 0886a00b | 1317 | 519 | 214 | 584 | | 898 | 25.3 | 1.9 |
| | 41fa70f1 | 1266 | 479 | 201 | 586 | | 991 | 25.3 | 2.0 |

### Single changes at once
| Mix, seed | Build | Cluster | Ingress | Keepers | Workers | Archiver | `detect` | Journal bytes |
|---|---|---|---|---|---|---|---|---|
| Today, all on, 64147 | 22134159 | 1852 | 377 | 302 | 1000 | 173 | 913 | 24.2 |
| | b7240655 | 1999 | 413 | 349 | 1097 | 140 | 915 | 24.3 |
| | 07aae5f1 | 1799 | 387 | 303 | 966 | 143 | 953 | 24.2 |
| | d11f3eeb | 1814 | 384 | 311 | 989 | 130 | 889 | 24.2 |
| | eaceaef1 | 1765 | 378 | 297 | 935 | 155 | 880 | 23.8 |
| | b896cc82 | 1829 | 390 | 308 | 992 | 139 | 946 | 23.8 |
| | 8c272a33 | 1769 | 377 | 292 | 953 | 147 | 953 | 23.8 |
| | cde905c6 | 1765 | 391 | 303 | 934 | 137 | 899 | 23.8 |
| | 5e6632e5 | 1762 | 401 | 301 | 930 | 130 | 878 | 23.8 |
| | a1d8b546 | 1753 | 402 | 277 | 952 | 122 | 879 | 23.8 |
| | 686ef024 | 1692 | 396 | 274 | 923 | 99 | 885 | 23.8 |
| Today, all on, 790938 | 686ef024 | 1721 | 392 | 268 | 964 | 97 | 869 | 23.8 |
| | a1d8b546 | 1705 | 389 | 270 | 953 | 93 | 885 | 23.7 |
| | 5e6632e5 | 1726 | 402 | 303 | 928 | 93 | 853 | 23.7 |
| | cde905c6 | 1715 | 386 | 305 | 943 | 81 | 862 | 23.8 |
| | 8c272a33 | 1777 | 395 | 307 | 985 | 90 | 904 | 23.8 |
| | b896cc82 | 1835 | 405 | 302 | 1019 | 109 | 936 | 23.8 |
| | eaceaef1 | 1792 | 391 | 301 | 992 | 108 | 899 | 23.8 |
| | d11f3eeb | 1858 | 402 | 323 | 1030 | 103 | 973 | 24.3 |
| | 07aae5f1 | 1823 | 411 | 311 | 1002 | 99 | 906 | 24.2 |
| | b7240655 | 1931 | 412 | 329 | 1095 | 95 | 923 | 24.3 |
| | 22134159 | 1931 | 418 | 323 | 1074 | 116 | 911 | 24.3 |
| Today, all on, 159050 | 22134159 | 2124 | 429 | 338 | 1223 | 134 | 980 | 24.4 |
| | b7240655 | 1928 | 400 | 316 | 1104 | 108 | 921 | 24.3 |
| | 07aae5f1 | 1934 | 414 | 329 | 1074 | 117 | 940 | 24.3 |
| | d11f3eeb | 1989 | 419 | 329 | 1125 | 116 | 953 | 24.4 |
| | eaceaef1 | 1893 | 437 | 318 | 1023 | 115 | 955 | 23.9 |
| | b896cc82 | 1920 | 409 | 318 | 1079 | 114 | 990 | 23.9 |
| | 8c272a33 | 1922 | 422 | 317 | 1078 | 105 | 984 | 23.8 |
| | cde905c6 | 1881 | 412 | 325 | 1040 | 104 | 964 | 23.9 |
| | 5e6632e5 | 1871 | 425 | 319 | 1023 | 104 | 1006 | 23.9 |
| | a1d8b546 | 1892 | 429 | 298 | 1058 | 107 | 898 | 23.9 |
| | 686ef024 | 1864 | 418 | 291 | 1055 | 100 | 910 | 23.8 |
| Real flows, 143940 | 07aae5f1 | 1291 | 500 | 222 | 569 | | 777 | 25.3 |
| | d11f3eeb | 1292 | 555 | 214 | 523 | | 749 | 25.3 |
| | eaceaef1 | 1268 | 518 | 215 | 535 | | 764 | 25.3 |
| | b896cc82 | 1254 | 488 | 223 | 543 | | 742 | 25.3 |
| | 8c272a33 | 1269 | 538 | 219 | 512 | | 769 | 25.3 |
| | cde905c6 | 1295 | 581 | 219 | 495 | | 766 | 25.3 |
| | 5e6632e5 | 1196 | 491 | 216 | 489 | | 765 | 25.3 |
| | a1d8b546 | 1285 | 559 | 218 | 508 | | 758 | 25.3 |
| | 686ef024 | 1234 | 513 | 211 | 510 | | 781 | 25.3 |
| Real flows, 258881 | 686ef024 | 1209 | 510 | 207 | 492 | | 763 | 25.8 |
| | a1d8b546 | 1205 | 505 | 205 | 495 | | 799 | 25.8 |
| | 5e6632e5 | 1187 | 513 | 211 | 463 | | 801 | 25.8 |
| | cde905c6 | 1208 | 501 | 216 | 491 | | 779 | 25.8 |
| | 8c272a33 | 1217 | 528 | 207 | 482 | | 807 | 25.8 |
| | b896cc82 | 1225 | 521 | 208 | 496 | | 765 | 25.8 |
| | eaceaef1 | 1236 | 526 | 205 | 505 | | 801 | 25.8 |
| | d11f3eeb | 1248 | 547 | 207 | 494 | | 789 | 25.8 |
| | 07aae5f1 | 1271 | 552 | 208 | 511 | | 791 | 25.8 |
| Real flows, 20702 | 07aae5f1 | 1403 | 624 | 216 | 563 | | 774 | 24.8 |
| | d11f3eeb | 1313 | 552 | 221 | 540 | | 777 | 24.8 |
| | eaceaef1 | 1313 | 568 | 220 | 525 | | 783 | 24.8 |
| | b896cc82 | 1281 | 527 | 217 | 537 | | 772 | 24.8 |
| | 8c272a33 | 1322 | 578 | 223 | 521 | | 752 | 24.8 |
| | cde905c6 | 1290 | 561 | 217 | 512 | | 739 | 24.8 |
| | 5e6632e5 | 1312 | 588 | 221 | 503 | | 745 | 24.8 |
| | a1d8b546 | 1260 | 519 | 215 | 526 | | 757 | 24.8 |
| | 686ef024 | 1249 | 530 | 215 | 504 | | 741 | 24.8 |

| Mix, seed | Build | Cluster | Ingress | Keepers | Workers | Archiver | `detect` | Journal bytes |
|---|---|---|---|---|---|---|---|---|
| Today, all on, 492247 | a09b2b72 | 1988 | 454 | 298 | 1145 | 91 | 929 | 23.7 |
| | 91ee85a6 | 1994 | 455 | 285 | 1156 | 98 | 937 | 22.3 |
| | 3378654d | 1999 | 458 | 290 | 1149 | 102 | 1010 | 22.3 |
| | 23ea71c5 | 1995 | 453 | 286 | 1160 | 96 | 922 | 22.3 |
| | 95d08cee | 2001 | 463 | 288 | 1134 | 116 | 1008 | 22.3 |
| | b927a8eb | 1990 | 456 | 285 | 1141 | 108 | 940 | 22.3 |
| Today, all on, 179511 | b927a8eb | 1862 | 444 | 274 | 1042 | 102 | 907 | 22.2 |
| | 95d08cee | 1900 | 445 | 276 | 1078 | 101 | 939 | 22.3 |
| | 23ea71c5 | 1883 | 439 | 276 | 1082 | 86 | 916 | 22.3 |
| | 3378654d | 1879 | 450 | 274 | 1056 | 99 | 958 | 22.3 |
| | 91ee85a6 | 1857 | 429 | 268 | 1069 | 91 | 948 | 22.3 |
| | a09b2b72 | 1881 | 433 | 285 | 1075 | 88 | 855 | 23.7 |
| Today, all on, 366132 | a09b2b72 | 1869 | 426 | 283 | 1063 | 97 | 895 | 23.7 |
| | 91ee85a6 | 1849 | 426 | 269 | 1059 | 95 | 884 | 22.3 |
| | 3378654d | 1864 | 453 | 273 | 1036 | 102 | 969 | 22.3 |
| | 23ea71c5 | 1876 | 433 | 272 | 1074 | 97 | 945 | 22.3 |
| | 95d08cee | 1869 | 432 | 270 | 1062 | 105 | 948 | 22.3 |
| | b927a8eb | 1897 | 439 | 273 | 1072 | 113 | 927 | 22.3 |
| Real flows, 75710 | a09b2b72 | 1371 | 573 | 231 | 567 | | 909 | 25.4 |
| | 91ee85a6 | 1332 | 544 | 229 | 559 | | 863 | 25.4 |
| | 3378654d | 1414 | 636 | 224 | 554 | | 835 | 25.4 |
| | 23ea71c5 | 1330 | 539 | 229 | 562 | | 836 | 25.4 |
| | 95d08cee | 1376 | 554 | 234 | 588 | | 824 | 25.4 |
| | b927a8eb | 1352 | 566 | 234 | 552 | | 788 | 25.4 |
| Real flows, 129951 | b927a8eb | 1278 | 527 | 222 | 529 | | 817 | 26.1 |
| | 95d08cee | 1256 | 510 | 229 | 517 | | 835 | 26.1 |
| | 23ea71c5 | 1324 | 551 | 232 | 541 | | 832 | 26.1 |
| | 3378654d | 1313 | 533 | 226 | 554 | | 825 | 26.1 |
| | 91ee85a6 | 1319 | 511 | 232 | 576 | | 805 | 26.1 |
| | a09b2b72 | 1280 | 532 | 226 | 522 | | 725 | 26.1 |
| Real flows, 49902 | a09b2b72 | 1354 | 562 | 227 | 565 | | 822 | 25.1 |
| | 91ee85a6 | 1350 | 552 | 231 | 567 | | 786 | 25.1 |
| | 3378654d | 1322 | 536 | 231 | 555 | | 783 | 25.1 |
| | 23ea71c5 | 1332 | 533 | 227 | 572 | | 826 | 25.1 |
| | 95d08cee | 1332 | 542 | 231 | 559 | | 841 | 25.1 |
| | b927a8eb | 1333 | 557 | 229 | 547 | | 788 | 25.1 |
