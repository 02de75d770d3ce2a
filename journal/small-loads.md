# What the rewrites had cost small loads

## The problem
The rewrites were judged on the aged carrier mix. Several other cases had become dearer than in 5a64161: a quiet or young cluster, the default mix, and a worker's memory.
Old and new clusters ran side by side under `perf`, on virtual machines of 8 cores. Each drew its own seed, so differences under a tenth say little.

## Kept
**A tap doubled its threads for good during its cold start.** Nobody had reported this, and it was the largest. Four slow turns were enough, even hours apart, and at 1 Mpps the first
fresh pages made that many. Two lanes decode each frame twice, and never merge. Ingress then took 203 and 278 ns a frame, against 157 and 182 for 5a64161, and 159 to 177 with one lane.
A row of slow turns now ends after a second without one. Below 2.7 Mpps it takes 24 of them, and above that still four, since the ring fills fast there.
In six starts at 1 Mpps, the old rule doubled four times and the new one never.

**Small checkpoints are gathered.** [Even checkpoints](even-checkpoints.md) had each worker node send a batch twice a second, and its layers apart. At 0.3 Mpps the vault made 12 of
the keepers' 89 syncs a second even before that split. A batch now waits until it would nearly fill a piece, but at most a 16th of a lap, and one that fits goes as one message.

**A plan is written once for all threads.** Each thread had written its own, and a task runs on whichever thread read its frame. For a file of 4M packets that took 5 to 6 ns a packet, in keepers and in workers.

**A large record is fetched whole.** Only two lines were asked for, and a set of 25 addresses has six. The mean size in its chunk now says how many. With 1,000 rules by port,
an update went from 1,743 and 1,893 ns to 1,386 and 1,612.

**Only a stretch that is 7/8 resident moves to a huge page.** At a half, the move itself made the rest resident.

| Default mix at 1 Mpps, 130 s old, one run | Workers, ns | MB: a worker node; the leading keeper |
|---|---|---|
| A half | 57.5 | 144; 142 |
| **Seven eighths** | 58.7 | 136; 123 |
| The same, and freed memory goes back after 10 s in pieces of 64 KiB | 66.3 | 126; 121 |

## The result
All of it is on the default mix. What gathering gains by itself was seen once: 85 to 73 ms a second for the keepers at 0.3 Mpps.

| | | 5a64161 | Before | Now |
|---|---|---|---|---|
| 0.3 Mpps, 40 s old, in ms a second | Keepers | 90, 74, 72 | 107, 87, 84 | 99, 75, 74 |
| | Workers | 53, 44, 42 | 56, 47, 47 | 51, 46, 45 |
| A file of 4M packets at full speed, in ns, the mean of three | Keepers | 106 | 115 | 100 |
| | Workers | 91 | 97 | 89 |
| 1 Mpps, 130 s old, in ns, one run | Ingress | 172 | | 169 |
| | Keepers | 116 | | 79 |
| | Workers | 80 | | 71 |
| | MB of a worker node | 115, 123 | | 138, 149 |

The file's "before" lacks only shared plans and the new share for huge pages.

## What is left
- **A worker node still holds a fifth more memory.** Giving freed memory back sooner ends half of that, and took 13% more CPU in the table above.
- **A round still has five commits**, which are 75 of the keepers' syncs a second. The 32 cells were suspected too, but the engine's own function takes 0.4 ms a second.
- **1,000 rules by port are still about 1.6 times as dear in the store**, and one hot scanner's 18% was not touched. A fifth of that benchmark goes to choosing and queueing plans, which are cold.
- **Lanes never merge**, so a tap that was once busy keeps paying for them.
- A keeper zeroes about 18 MB of huge pages for its first large frames, which is a third of its time for that file. They are used again, so it pays once.
