# The history's figures, and two aims that it misses
Searches had been timed on a tenth of the records that their aims name, and the cluster's CPU was at its limit of 1.25 times. All runs shared 32 cores with compilers.
The *later build* is f39ca6e03 with 8b7dcca7b's change, and with the names of QUIC and HTTP and the answers of DNS. It lacks the gains in detection that came after those.

## Searches
`seine bench history --millions 1000` ran once, with 9f7cb68f and seed 1614801147, on 8 cores at a load of 65 to 80, with its scheduling group at niceness -15. [The manual](../docs/history.md#cost-and-speed) has the table.
It wrote 1.91M records a second there, at 1,105 ns and 24.45 bytes each. The disk had no room for a second run.

A common peer misses its 2 s: it took 1.95, 2.13 and 2.09 s warm, and 6.52 s cold. The guess from 100M records had been 1.7 and 4 s.

| Attempt | Result |
|---|---|
| One zstd context for each thread (612406d16). To make them took 7% of a profile, and I put a further 5% of `memset` down to it. | Kept. On 10M records the search took 0.15 and 0.17 s of CPU, against 0.17 and 0.18, in turns. That commit's "a seventh" was the guess, and the gain is about half of it. Whether it brings 1,000M under 2 s was not measured. |
| To read single pages, by an index and a checksum for each | Not built. Cold, the search reads about 8 GB at 1.2 GB/s. With single pages the filters, the servers' column and the names' dictionary would still be 3 GB. |

A cold search for a common peer needs a second copy of the records in the order of their servers.

## The cluster's CPU
The method is the manual's. Each cell is ns a packet: off, on.

| Build | Mix | Load | Ingress | Keepers | Workers | Archiver | Ratio |
|---|---|---|---|---|---|---|---|
| 9f7cb68f, under `perf` | Carrier | 555 | 425, 495 | 813, 876 | 878, 1,212 | 148 | 1.291 |
| The same | Carrier | 100 | 399, 452 | 707, 761 | 788, 1,028 | 127 | 1.251 |
| Later | Carrier | 65 | 316, 362 | 521, 567 | 612, 843 | 121 | 1.306 |
| Later | Carrier | 61 | 346, 398 | 581, 634 | 678, 923 | 129 | 1.299 |
| Later | Carrier | 30 | 369, 428 | 629, 692 | 718, 970 | 136 | 1.297 |
| Later | Default | 62 | 315, 366 | 443, 480 | 367, 481 | 42 | 1.217 |
| Later | Default | 40 | 329, 372 | 492, 522 | 382, 489 | 42 | 1.185 |

Short runs of `seine bench history` shared the cores with the first two of the later build. **No room was won, and the carrier's mix now misses the aim.** Its records have DNS's answers since,
and take 29.3 bytes where they took 24. How much of the CPU is due to those was not measured alone.

The profile is flat. No function of the recorder has over 15 ns, and their hottest instructions wait for memory: the flow's line, the wheel's lists, and the log of copies.

| Attempt | Guess | Result |
|---|---|---|
| A shard's packer keeps its buffer between cuts | 11 ns a packet, which its growth took in a profile | Kept. It was not measured alone. |
| The archiver keeps records packed, and sorts bookmarks of 32 bytes (8b7dcca7b) | 30 ns a packet, in cache misses and fresh pages | **Taken back** (a0a409620). Writes took 1,181 and 1,271 ns a record, against 1,055 and 1,009, though with one more column. In a profile the copies fell by about 110 ns, and the second decoding cost about 160. |

That profile also has 140 ns a record in `memcmp` that the earlier build lacks. A guess is the new column's empty texts, which the dictionary compares. It was not traced.

## How soon a record is found
A development build read `gen:seed=77,rate=1k,seconds=130,taps=2,carrier,attacks=light` in real time, and `seine flows` ran about every second. From each flow's last packet to its first showing, the longest were 18.6 s
of 2,744 closed flows, 43.6 s of 10,355 silent ones, and 34.4 s of the 1,181 that the input's end cut. No flow of that trace went on after a silence.

## A drill
`seine drill --history` kept all six promises for 199,573 records, through `kill-worker`, `kill-archiver`, `pause-archiver`, `kill-worker-unarchived`, `rescale`, `kill-leader` and `kill-everything`. The seed was 1873717444, and delays were not judged.
At a load of 190, a run of all 32 faults fell so far behind that its input ended in the 19th, so it judged nothing.

A test that ran a short drill failed once in 20 on that machine: the fault found no worker node with shards to kill. The fault now draws its victim first, but the test was left out, since it was not repeated.
`each_record_is_stored_once_while_workers_and_archivers_fail_and_move` remains the test with real processes.
