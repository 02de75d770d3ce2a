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
