# 500 taps

## The problem
With the same traffic, 500 taps may cost three times the CPU of 4. They cost eight times as much. Each tap sends a batch and polls control in every round,
so some cost for each tap is certain. The rest grew with the square, or was wake-ups.

Figures are ms of CPU a second, from paced files of the default mix at 0.5 Mpps in one `seine ingest`, with 3 keepers and 2 worker nodes. They are single runs on a busy
virtual machine, in builds without LTO. Workers gained from [their own rewrite](flow-table.md) between the first two rows.

| | Keepers | Workers | Ingress | All | Sleeps a second in keepers; in ingress |
|---|---|---|---|---|---|
| Before | 1,274 | 211 | 1,718 | 3,203 | 6,500; 17,300 |
| A process's sources share four sets of connections | 771 | 131 | 1,236 | 2,138 | 1,300; 12,200 |
| No scan of all sources for each one, and one wake-up a round | 380 | 130 | 550 | 1,060 | 1,100; 4,300 |
| 4 taps | 125 | 86 | 188 | 399 | 810; 150 |

## What changed
- **Shared connections.** From the fifth source on, small frames wait up to 5 ms for each other. Four sources or fewer work as before.
- **Three scans** were each a quarter of their process. Control looked through all sources for each one that advanced. A journal looked for its oldest
  unread batch after each entry. Each ingress looked through its own cold copy of the map in each turn.
- **A paced file that has just cut a batch sleeps until the next,** and finds its answers then. It does so only beyond four sources, and only while its journal keeps up.

## What remains
About 0.5 ms a second for each tap in keepers, and 0.7 in ingress. Half of ingress's is the cold state of an encoder that gets 200 packets in a turn. Each entry costs three replicas a
record with a random nonce, a parse and a place in the index.

Sources as tasks of one thread would save the last wake-up. A live tap's thread also reads its ring, so that was not tried.

## Result
Three runs each in turn, with LTO. 500 taps took 975, 831 and 763 against 358, 335 and 321, which is 2.4 to 2.7 times as much. The longest recent delay was 0.36-0.39 s against 0.27-0.28 s.
500 live interfaces were not tried. They share connections too, but wake for each answer.
