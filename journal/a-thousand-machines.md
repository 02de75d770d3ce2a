# A thousand machines
The brief's own scale is 2 Mpps across 1,000 machines of one core. It was last tried [with 0.1.0](real-machines.md#a-thousand-machines), whose six keepers had 8 cores each.

## The first question
Written before any machine was borrowed. Every worker node calls control, each journal and each partition in every round. With 960 nodes that is about 10,000 packets a second for each leader. On loopback that is cheap, but a virtual machine pays for each packet on its own core.
Can a keeper of one core carry that? The keepers cannot tell 960 machines from 960 processes, so 109 machines answer it: 24 keepers, 4 taps, a recorder, and 80 with 12 worker nodes each.

## Probes kept the keepers from electing anybody (a6c39c89)
It never came to traffic. With 960 nodes started, the cluster could not be founded in two minutes: the keepers took each other for down. Control's three holders had 800 MB of calls waiting, and still worked on them a minute after all nodes were gone.
Founded first, it collapsed in the same way a little after 329 nodes had joined, and stayed down.

A call that is not answered at once sends probes, five or ten rounds a second. For control each round went to every seed, and the default seeds are all keepers. So 960 nodes sent each of 24 keepers 5,000 probes a second and more, and each lost leader brought the storm on again.
The slowdown for many taps did not count worker nodes.

Now control tells worker nodes how many they are, and each 256 slow all probes down once more, up to four times. More would let a new leader take them for dead. A node that has yet to hear control guesses the crowd from the number of seeds.
In a crowd five seeds are asked in a round, in turns, and a node that has a map first asks only the holders.

| Idle worker nodes, after the change | TCP segments a second at control's leader, in and out | Its core: used; withheld | Seine's part | Another keeper's core |
|---|---|---|---|---|
| 240 | 12,500 | 32%; 25% | 11% | 7-17% |
| 480 | 16,000 | 39%; 43% | 17% | 11-23% |
| 960 | 28,500 | 65%; 26% | 31% | 9-20% |

These are single readings of 3 s, in a development build, and count the tunnel's segments too. All 960 joined within 50 s and stayed. The two runs took 23 core-hours.

**So one core is too little for a leader of 1,000 nodes on such machines.** An idle node polls 3.3 times a second, and one with traffic five times. Half of the cost is the virtual network's.
The cure would be for each node to call through one keeper, which merges its callers' frames on its own connections. The relay for cuts could carry that. It was not built.

## The second question
Do 960 nodes carry the brief's traffic on time, once keepers have two cores? If not, 1,000 real machines would only show the same for 370 core-hours. The same 109 machines answer it.

    day.py --size 0.0323 --scan 50000 --flood 0 --taps 4 --seconds 300 --seed 20270114

One run of 7f6c639f, for 19 core-hours, with four journals, and two partitions that became four. The nodes started while the cluster was founded. The frames were generated.
**No frame of 612M was refused, all 6,505 attacks were named once, and the 6,519 alerts had the reference's keys and times. But alerts were late.**

| Alerts | Median | Slowest | Allowed |
|---|---|---|---|
| 450 nodes at work, in the first 14 s | 0.7 s | 1.5 s | 1 s |
| The pool doubles in 3.8 s; the partitions in 16 s | 0.8 s; 1.2 s | 1.3 s; 2.7 s | 1 s |
| 900 nodes, no fault | 0.7 s | 3.7 s | 1 s |
| A tap is cut off for 30 s: provisional; saved, from its return | 2.8 s; 12.1 s | 13.9 s; 15.9 s | 14 s |
| 96 nodes are cut off for 15 s. | 1.0 s | 5.1 s | 14 s |
| A keeper loses power. | 1.0 s | 2.4 s | 14 s |
| The last quarter | 1.2 s | 3.3 s | 1 s |

Nine tenths of the nodes had passed a moment 0.6 to 0.7 s after it, and the last one up to 3 s later. In most phases the last ones were the 12 nodes of one slow machine, in a quarter of the readings each.
They were seldom saturated and seldom stuttered, so they kept their shards, though 60 nodes stood idle. Each leader took 60 to 100% of a core, of which a quarter was Seine.

1,000 real machines were not borrowed, since they would fail in the same way.

## Swapping a machine that lags
Every alert waits for the slowest node, and among 1,000 shared machines some are always slow. In that run's readings, the slow machine's nodes were over 0.3 s behind the median 20 to 28% of the time, and no other node over 4%.
Without them, some node was that far behind in 7 and 11% of the readings of two spans, instead of 43 and 35%.

So control now counts how often each node is that far behind, over about 30 s. From 12% on, the node gets only the workers for which no other has room, for five minutes. Its shards [move without a pause](moves-without-a-pause.md), and an autoscaler may then stop it.
Nodes that share a machine are not judged, nor are those with a hot or slow shard. The simulator has the case. It has not run on real machines.

## The third question
Written before the machines were borrowed. Slow machines are now swapped, and [robbed ones](robbed-machines.md) sooner. Are 960 nodes on time with that? The same 109 machines answer it, and 1,000 are worth borrowing only if they come near.

One run of db9e4994, for 24 core-hours, with `--seconds 400 --seed 20270123`. No frame of 818M was refused, all 8,695 attacks were named once, and the 8,714 alerts had the reference's keys and times. **Alerts were still late, but no longer for worker nodes.**

| Alerts | Median | Slowest | Allowed |
|---|---|---|---|
| 450 nodes at work, in the first 14 s | 0.6 s | 1.2 s | 1 s |
| The pool doubles; the partitions double | 1.4 s; 0.9 s | 1.9 s; 4.5 s | 1 s |
| 900 nodes, no fault | 0.7 s | 2.3 s | 1 s |
| A tap is cut off for 30 s: provisional; saved, from its return | 5.3 s; 15.0 s | 21.6 s; 20.7 s | 14 s |
| 96 nodes are cut off for 15 s. | 1.1 s | 10.3 s | 14 s |
| A keeper loses power. | 0.7 s | 2.2 s | 14 s |

Control swapped 90 nodes. The last node now typically passed a moment 0.1 to 0.2 s after the median one. The store then took 0.3 s more, over 1 s in the slowest hundredth, and 10 s in the repair.
The scanner's band took a fifth of a core, on a machine whose one core it shared with 11 other nodes.

## The fourth question
Written before the machines were borrowed. What is left may come from those shared cores, which no smaller cluster can avoid. Are alerts exact and on time when each of 1,000 machines has one node?

1,000 machines could not be had: the most on offer was 500. So the question is asked of 500, with one node on each, and the brief's own scale stays untried.

One run of 12c56015, for 147 core-hours, of which the start took a third. It had `--seconds 400 --seed 20270125`, and 215 workers that became 430. [Performance](../docs/performance.md#many-machines) has its delays.
**No frame of 823M was refused, all 8,694 attacks were named once, and the 8,712 alerts had the reference's keys and times.** Outside the faults, 28 of 6,297 took over 1 s, and the slowest 1.6 s. So it was still not on time by the judge.

The store's part of a typical delay no longer showed, and its repair trailed the workers by 1.5 s, not 10. That speaks for the shared cores as the cause. But this run also had half the nodes and [a changed store](the-stores-delay.md).
The repair took 14.9 s. Keepers' machines used 10 cores, of which Seine took 1.7.
