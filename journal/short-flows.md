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

## Each change
The share of a shard's time that it saved by itself, with the rules' time included. *Today* is `seed=6,rate=500k,seconds=12,today,taps=4`. Each figure is of one to three runs.

| Change | Commit | Carrier | Today | Elsewhere |
|---|---|---|---|---|
| A segment of TLS with no captured payload is bulk. | 76a2a531 | About 25%, in runs one after another | None | 29 bytes of each flow |
| Sightings in two hash tables, one for each skew | 062d2bf8 | 2% | 2% | |
| A merge of the sources' runs, with no branch | 17bcee85 | 3% | 1% | |
| No loads for timers that report no contact, and one group in the place of two | cb6dbf8a | **1% slower** | **1% slower** | It was measured with the first change, which had taken away most such timers. |
| The history is packed only if misses are two thirds of it. | bdfe55bb | 14% | 17% | It costs 12 bytes for each flow. |
| A timer in 40 bytes, not 80 | 136e6d20 | 0.5% | None | 6 to 10 bytes |
| *Unopened* connections: 32 bytes, and a short path for the handshake and the closes | 28b5f1ac | 5% | 1.5% | 32% of a short flow, and 193 of its 315 bytes |
| The connection of a lone segment is kept in its saved form. | e64b3149 | None | 1% slower | From 674 bytes to 270 for each |
| Bodies are read in their place. | 723c510b | 0.5% | 0.5% | |
| A new entry of the history is written once, and acquaintances are never sought among packed rows. | ee6ccdd2 | 2% | 1% | 4% of a lone SYN |
| The loop of turns asks one question, and builds no list. | 54d97787 | None | None | 2% of a short flow |
| One walk reads all common records, which deletes their second reader. | 4801e41a | 1% | 1.5% | |

**What failed.** Bursts of 250 ms in the place of 100 find fewer flows twice but stir more, and gained nothing. To load the history before the flows again, or two groups again, did not win back that 1%.
**Wrong guess:** that fewer instructions would show. Loops that lost a third of theirs took as long, since a shard is cold in each round. The walk's widths also fell out of AVX2 when one sum was reordered, which only `callgrind` showed.

## Together
Three runs each, in ns.

| In the replay | Before | After |
|---|---|---|
| A packet of Carrier | 519, 414, 347 | 342, 282, 232 |
| A packet of Today | 572, 575, 610 | 470, 441, 520 |
| A short flow | 1,795, 1,833, 1,882 | 1,087, 1,166, 1,095 |
| A lone SYN | 1,399, 1,491, 1,523 | 1,280, 1,364, 1,396 |
| Instructions to save a shard, and to load it on trial, for each flow of Carrier | 1,245; 3,778 | 483; 1,216 |

One run each of `seine bench --pace max --workers 4 --worker-nodes 2`, on four busy cores. The last build is of the profile `profiling`, and has other changes of that day.

| On workers | fa3be70e | faf34aa5 | 4162ffcc |
|---|---|---|---|
| A packet of `seed=94,rate=1M,seconds=10,carrier,taps=4,cut` | 436 | 515 | 338 |
| Its bytes for each open flow | 181 | 241 | 194 |
| A short flow, and its bytes | 2,250; 318 | 2,390; 325 | 1,460; 123 |
| A lone SYN | 1,740 | 1,620 | 1,580 |
| Resident bytes for each lone segment of 20 refusals, in `seine detect` | | 891 | 456 |

Alerts and the counted events of `seine detect` were equal to faf34aa5's on the 44 public captures, a gigabyte of real flows, and three generated mixes.

## What stands in the way
The aims were 1,200 ns for a short flow and 800 for a lone SYN in the whole cluster, and no more memory than fa3be70e. **None is met:** these runs took 3,920 and 4,350, of which keepers had 1,480 and 2,540.

- Rules are 40% of what is left on Carrier, and of a lone SYN. Another fifth of a lone SYN is packing, which a tap's cluster does only as its memory fills.
- Of Carrier's other 160 ns, slices take 26, finding flows 20, picking turns 13 and stepping them 17. Streams and datagrams take 32, copies 11, and timers with the history 28, half of that for fresh pages. No single loop has more than 12.
- A young shard of Carrier holds 121 bytes for each flow beside its rules: 63 in flows, 32 in the history, 13 in connections and 11 in timers. Acquaintances are new in that history.
- A connection whose SYN-ACK comes in a tunnel, other than a named mirror's, still takes the general path. So does an upload to a port of TLS that does not start with a record, which then waits 5 s behind a hole.
