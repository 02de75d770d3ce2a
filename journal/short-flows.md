# Where a short flow's time went
**Problem.** After format 8, workers took a quarter more CPU than fa3be70e, and 47 bytes more for a flow. Prototypes had run flows three times as fast.

**How it was measured.** Recorded slices were replayed through 256 shards on one thread, in rounds of 200 ms, with the built-in rules. The sum of all updates and counts was equal after every step. The machine's load was
between 40 and 200, and one build's time varied by half. So builds ran *at the same time on one core*, which gives all the same noise: their ratios then repeat within about 1%. *Carrier* is
`seed=5,rate=1M,seconds=12,carrier,taps=4,cut`. A *short flow* is a handshake and two FINs, and a *lone SYN* has a source of its own.

## The profile
It was flat by function, but not by cause. Of 474 ns a packet under `perf`, rules took 128.

| Cause | ns | Found by |
|---|---|---|
| Segments of TLS with no captured payload: each opened a connection, waited one skew, and then 5 s behind a hole. | About 75 | Counting turns and timers by port: they set 37% of all timers. This was the quarter. |
| The history packed ordinary traffic into typed rows, and then searched those at each look-up. | 37 | Call graphs |
| It loaded eight lines for every timer, also those that report no contact. | 14 | |
| The table of sightings, a quarter full, missed the cache twice for each datagram. | 19 | |
| The standard sort found no runs in four sources' turns. | 13 | |
| Each answered SYN took 224 bytes of the heap. | A third of a short flow | |
| Fresh pages | 36 | |

The prototypes leave out readers, copies, the merge of sources, growth and the acquaintance of hosts. Those are most of the difference.
