# What the fixes since 6cdc6deb cost
[Performance](../docs/performance.md#against-6cdc6deb) has the commands. The seed was 70101, and the two builds ran in turns on a machine that ran nothing else.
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
