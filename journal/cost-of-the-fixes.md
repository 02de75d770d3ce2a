# What the fixes since 6cdc6deb cost
[Performance](figures-before-0.7.0.md#on-files) has the commands. The seed was 70101, and the two builds ran in turns on a machine that ran nothing else.
Each cell has the three runs in their order. No frame was lost or refused, and the alerts were the reference's.

| | | 6cdc6deb | d8ad06ec |
|---|---|---|---|
| Files, default | ns a packet | 570, 536, 558 | 521, 553, 511 |
| | Ingress | 265, 266, 272 | 255, 274, 248 |
| | Keepers | 190, 155, 165 | 143, 147, 142 |
| | Workers | 114, 115, 120 | 123, 131, 121 |
| | Nodes' peak, MiB | 812, 536, 769 | 800, 595, 797 |
| | Slowest alert, s | 0.63, 0.40, 0.38 | 0.41, 0.39, 0.42 |
| Files, carrier | ns a packet | 961, 1,026, 985 | 1,078, 1,145, 974 |
| | Ingress | 287, 304, 288 | 327, 351, 302 |
| | Keepers | 343, 354, 356 | 344, 375, 312 |
| | Workers | 331, 368, 341 | 407, 418, 360 |
| | Nodes' peak, MiB | 860, 864, 858 | 863, 810, 871 |
| | Slowest alert, s | 0.33, 0.35, 0.36 | 0.36, 0.38, 0.37 |
| Live, carrier | Ingress | 238, 238, 236 | 329, 316, 285 |
| | Keepers | 318, 285, 276 | 295, 285, 266 |
| | Workers | 278, 278, 266 | 350, 344, 302 |
| | Capture, which is noisy | 171, 289, 259 | 460, 333, 241 |
| | Slowest alert, s | 0.36, 0.34, 0.29 | 0.34, 0.28, 0.32 |

The mixes have few uploads in clear, which now take their whole size: 12 s of one at 320 Mbit/s left 472 MB in a cluster's folder, where 5b6dfd8e left 7 MB.

## Up to 46754cc2
Uploads in clear are thin again in this commit. The commands and seed are the same, and 6cdc6deb was timed again in turns with it. No frame was lost or refused.
On files the alerts were the reference's. The live runs print no such comparison.

| | | 6cdc6deb | 46754cc2 |
|---|---|---|---|
| Files, default | ns a packet | 649, 564, 583 | 598, 568, 576 |
| | Ingress | 309, 273, 286 | 306, 292, 296 |
| | Keepers | 212, 171, 172 | 158, 152, 152 |
| | Workers | 128, 120, 125 | 134, 124, 128 |
| | Journal bytes a packet | 7.9, 7.9, 7.9 | 9.2, 9.2, 9.2 |
| | Nodes' peak, MiB | 867, 746, 787 | 698, 775, 585 |
| | Slowest alert, s | 0.69, 0.41, 0.40 | 0.42, 0.45, 0.38 |
| Files, carrier | ns a packet | 1,017, 1,129, 1,071 | 1,122, 1,128, 1,154 |
| | Ingress | 302, 340, 316 | 356, 361, 371 |
| | Keepers | 359, 396, 377 | 348, 361, 362 |
| | Workers | 356, 393, 377 | 417, 407, 422 |
| | Journal bytes a packet | 17.1, 17.1, 17.1 | 26.6, 26.6, 26.6 |
| | Nodes' peak, MiB | 833, 725, 719 | 890, 680, 724 |
| | Slowest alert, s | 0.36, 0.43, 0.34 | 0.43, 0.36, 0.38 |
| Live, carrier | ns a packet, without capture | 1,074, 966, 949 | 1,065, 975, 1,320 |
| | Ingress | 318, 287, 283 | 375, 342, 464 |
| | Keepers | 380, 346, 335 | 314, 289, 388 |
| | Workers | 375, 333, 331 | 375, 344, 468 |
| | Capture, which is noisy | 587, 571, 477 | 315, 227, 451 |
| | Slowest alert, s | 0.38, 0.35, 0.32 | 0.33, 0.35, 0.35 |
| | Alerts timed | 475, 475, 476 | 474, 474, 474 |

## Up to 9ba59f5b
The commands and seed are the same, and 6cdc6deb was timed again in turns with it. No frame was lost or refused.
On files the alerts were the reference's. The live runs print no such comparison. In the third run of 9ba59f5b the machine's CPUs waited 3.3 s for their host, against 0.1 s in each other run.

| | | 6cdc6deb | 9ba59f5b |
|---|---|---|---|
| Files, default | ns a packet | 613, 606, 575 | 584, 607, 564 |
| | Ingress | 292, 299, 288 | 295, 309, 291 |
| | Keepers | 197, 176, 163 | 155, 160, 147 |
| | Workers | 125, 131, 123 | 134, 138, 126 |
| | Journal bytes a packet | 7.9, 7.9, 7.9 | 9.2, 9.2, 9.2 |
| | Nodes' peak, MiB | 814, 757, 553 | 781, 803, 711 |
| | Slowest alert, s | 0.59, 0.43, 0.39 | 0.41, 0.41, 0.40 |
| Files, carrier | ns a packet | 1,163, 1,087, 1,083 | 1,232, 1,179, 1,169 |
| | Ingress | 338, 323, 323 | 387, 373, 370 |
| | Keepers | 411, 375, 372 | 382, 363, 365 |
| | Workers | 414, 389, 388 | 464, 443, 434 |
| | Journal bytes a packet | 17.2, 17.1, 17.1 | 26.6, 26.6, 26.6 |
| | Nodes' peak, MiB | 891, 730, 855 | 797, 893, 713 |
| | Slowest alert, s | 0.38, 0.36, 0.38 | 0.39, 0.37, 0.37 |
| Live, carrier | ns a packet, without capture | 959, 924, 926 | 1,126, 911, 1,314 |
| | Ingress | 285, 274, 274 | 390, 321, 453 |
| | Keepers | 350, 318, 329 | 333, 270, 384 |
| | Workers | 325, 331, 323 | 403, 321, 477 |
| | Capture, which is noisy | 500, 380, 596 | 248, 164, 435 |
| | Slowest alert, s | 0.31, 0.34, 0.31 | 0.34, 0.29, 0.32 |
| | Alerts timed | 474, 474, 474 | 475, 476, 476 |

## In sum
This is the cost of all up to 9ba59f5b, with the two builds timed in turns on the same frames. Files are [paced](figures-before-0.7.0.md#on-files), the default mix at 2 Mpps and the carrier's at 1 Mpps.
The tap has the carrier mix at 0.5 Mpps, and its figure leaves out the kernel's capture. Memory is the peak of all nodes' resident sizes together, sampled twice a second.

| | 6cdc6deb | 0.6.0 |
|---|---|---|
| CPU, files, default | 606 (575-613) | 584 (564-607) |
| CPU, files, carrier | 1,087 (1,083-1,163) | 1,179 (1,169-1,232) |
| CPU, tap, carrier | 926 (924-959) | 1,126 (911-1,314) |
| Journal bytes a packet: default; carrier | 7.9; 17.1 | 9.2; 26.6 |
| MiB, default | 757 (553-814) | 781 (711-803) |
| MiB, carrier | 855 (730-891) | 797 (713-893) |
| Slowest alert, default | 0.43 s (0.39-0.59) | 0.41 s (0.40-0.41) |
| Slowest alert, carrier | 0.38 s (0.36-0.38) | 0.37 s (0.37-0.39) |

The carrier mix takes 8% more CPU on files, where the ranges do not overlap. The other CPU ranges do, so those differences are rough, above all the tap's 22%. Only the runs on files were compared with the reference.
