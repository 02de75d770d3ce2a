# What the redesigns after 0.6.0 cost
No speed work was done. [Performance](figures-before-0.7.0.md#on-files) has the commands. The seed was 81107, both builds read files that 0.6.0 had generated, and they ran in turns on 32 idle cores.
Each cell has the three runs in their order, in ns a packet. No frame was refused, and the alerts were the reference's: 282 and 481, in both builds.

| | | fa3be70e | 4f110243 |
|---|---|---|---|
| Default | All | 672, 570, 549 | 679, 600, 686 |
| | Ingress | 353, 303, 294 | 341, 295, 337 |
| | Keepers | 178, 142, 139 | 173, 157, 181 |
| | Workers | 142, 126, 117 | 166, 148, 168 |
| | The reference | 397, 321, 345 | 466, 445, 627 |
| Carrier | All | 1,209, 1,112, 1,203 | 1,229, 1,094, 1,324 |
| | Ingress | 403, 363, 396 | 329, 294, 345 |
| | Keepers | 360, 333, 351 | 353, 319, 383 |
| | Workers | 446, 416, 455 | 547, 481, 597 |
| | The reference | 1,104, 925, 1,101 | 1,151, 1,317, 1,289 |

Ingress gained on the carrier's mix, by [thinning with no memory](thinning-with-no-memory.md). Workers lost about a quarter on both, beyond the ranges. That is not profiled. They keep 47 bytes more for each flow, and send 17 to 19% more updates.
The reference now thins too. The carrier's journal took 17.6 bytes a packet on these four cut files, where one source took 16.8.

## The build
A release build took 364 s, and takes 118 s. The three largest crates got 16 units of code generation, and the drill little optimisation. What that alone costs at run time was not measured.
The first version, the live tap and the ring's bookmark were not timed.

## In sum
This is the cost of all changes up to 4f110243, timed in turns with 0.6.0 on the same frames. Files are [paced](figures-before-0.7.0.md#on-files), the default mix at 2 Mpps for 10 s and the carrier's at 1 Mpps for 20 s.
The CPU ranges overlap, so those differences are rough. A live tap was not timed.

| | 0.6.0 | Now |
|---|---|---|
| CPU, default | 570 (549-672) | 679 (600-686) |
| CPU, carrier | 1,203 (1,112-1,209) | 1,229 (1,094-1,324) |
| Journal bytes a packet: default; carrier | 9.2; 25.0 | 9.6; 17.6 |
| Bytes for each open flow: default; carrier | 252; 176 | 299; 223 |
| Slowest alert, either mix | 0.40 s | 0.45 s |
| A release build, once | 364 s | 118 s |
