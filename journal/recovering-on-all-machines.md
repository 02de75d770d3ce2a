# Recovering on all machines
## The problem
On [a slice of the day](a-slice-of-the-day.md) with networks, a feed and the history, a2156509's machines were 70 to 75% idle. Yet the slowest alert took 19 s after a frozen worker machine, 13.6 s from a cut tap's return, and 5.7 s in the opening.

Two records showed why. One is a slice on ten machines, of 4c152b40. The other is a model on five cores of one busy machine: 1.9 Mpps, three keepers, and three worker nodes in network namespaces, with links of 150 MB/s.
The model runs out of cores in every recovery, so it shows what happens and in which order, and its times are no measure of a gain.

| Found | Evidence |
|---|---|
| **A recovery is bound by links.** | The machine that took the frozen one's shards received 149 MB/s, which is all that it can, on 2.6 of its 5 cores. |
| **The pool left machines empty.** | Five workers filled one machine of three, and ten filled two. So one machine took the opening alone, and a loss gave three eighths of all shards to the spare. |
| **Shards were evened out amid the replay.** | In the model, 2 s after the loss, the survivor began to hand 125 shards to the spare, which was 11 s behind it. |
| **A flood's bands made a machine pass for slow.** | They took 2.6 cores on each of two nodes. One was saturated for 1.5 s, and was still down to 119 shards of 1,024 after 80 s. |
| **So did a scout.** | In the cut the other node was busy at a pace of 0, since time stood. It lost most of its shards, and the repair ran on a lopsided pool. |
| Fresh memory leaves cores idle. | In the opening at full size, a node's eight threads were a quarter busy in some rounds and fully busy in others. Two fifths of their samples were in clearing and handing out pages. We still take that for the host backing them. |

## The limit
The slice writes 80 MB/s of journal, and its checkpoints are 15 s old on average. So a shard's replay is 1.2 MB, and its checkpoint about 0.75 MB.

| On links of 150 MB/s | Bytes for the busiest node | With the waits before |
|---|---|---|
| A loss: 384 shards go to a spare | 750 MB | 1.5 s of suspicion, and 5 s |
| The same on three machines: 171 to each survivor | 330 MB | 1.5 s and 2.2 s |
| The repair of 30 s on two nodes, beside their scouts | 1.2 GB, and 40 MB/s | 3 s until the horizon moves, and 11 s. The slice took 13.6 s. |
| On three nodes | 800 MB, and 27 MB/s | 3 s and 6.5 s |
| On three that hold the frames of the four taps that stayed | 160 MB, and 27 MB/s | 3 s, and about 4.5 s of computing on 15 cores |

## What was changed
| Change | What it does by itself | Cost |
|---|---|---|
| A pool of a fixed size fills machines by half, and then evenly. | In the model a loss gave each survivor 182 shards, where the spare had taken 398. The slowest save took 6.1 s, against 7.9 and 9.0 s, on a busier machine. | Up to twice as many nodes call the keepers in each round. Fewer machines are wholly idle. |
| Nothing is evened out while a loss keeps alerts late, for 13 s at most. A node that brings workers ends that. | The simulator's scene fails without it. Not timed. | A survivor keeps up to a quarter more than its share for longer. |
| A replay reports no round that ends before the saved alerts. | In the simulator a replay had logged 93% of the partition's bytes again, and now logs under a quarter. | None known. After an error a node reports everything, so that a partition which has gone back is still mended. |
| A node with a machine of its own shares long rounds among all its cores, while a source is paced. | Five workers then have 15 threads for the opening. One machine cannot time it. | The pool's size no longer bounds a machine's processor time. The node's own `--workers` does. |
| No node is found slow while time stands. | Unit test. Not timed. | A machine that turns slow in a wait delays provisional alerts until the repair. |
| Bands that take a third of a machine excuse it. | Unit test. Not timed. | A machine that is truly slow in a flood is relieved only by its bands' weight, until the flood is over. |
| The exact run fetches what its scout has passed. | In the simulator the journal read 0.25 MB from its disk in the repair, against 1.16 MB, and 0.98 MB in the wait, against 0.28. | A sixteenth of a node's memory, and twice the pulls in a wait, when links are idle. |

## All together, in the model
At 0.74 Mpps with links of 60 MB/s, a tap was cut off for 30 s and a worker node frozen 18 s later. Each build ran once, on a machine with a load of over 100.

| | 4c152b40 | With these changes |
|---|---|---|
| From the tap's return until alerts are on time | 14 s | 12 s |
| What all links carried in the repair | 50 to 85 MB/s | 15 to 45 MB/s |
| The slowest save after the freeze | 10 s | 5.7 s |

Both repairs used all five cores, so the model cannot show what the idle links gain. The horizon began to move 3 s after the return, and the lost shards' oldest checkpoints were 40 to 50 s old.

## On ten machines
The slice ran again with these changes, and with others to admission and ingress, so no figure is one change's own. Each build ran once.

| Slowest alert | a2156509 | With the changes | What it waited for |
|---|---|---|---|
| The opening | 5.7 s | 2.4 s | The worker nodes, which were up to 2 s behind the taps |
| The pool doubles | 0.76 s | 0.74 s | |
| The cut, from the tap's return | 13.6 s | **25.1 s** | The tap's journal, which took its spool at twice the traffic's pace. The nodes stood at the horizon, and received 10 to 25 MB/s. |
| The freeze, which fell into that repair | 19.1 s | 16.8 s | The repair. The freeze itself stopped saves for 7 s. |

No node passed for slow. Of the freeze's 7 s, suspicion took 1.5. Loading took 3, in which the one vault's leader sent 258 MB/s on 1.2 cores, and the replay 3. The heirs received 72 MB/s on 1.3 cores.
**So both now wait for the keepers.** In the repair those sent 650 MB/s together, against 230 in the cut. We take the rise for checkpoints, which tight disks had hastened.

At full size the nodes' links were full from the scout's start on, and [two sound nodes were dropped](bugs/full-links-passed-for-dead-nodes.md) as the repair began. So what is fetched ahead now comes in pulls of one worker's size.

## Not built
| Option | Why not |
|---|---|
| A second run for shards that replay, so that level ones never wait | After a loss every alert waits for the lost shards anyway, and the work is the same. It would help planned moves, whose slowest alert took 0.8 to 1.1 s, and a node that is abandoned. |
| Resting the scout in a repair | It saves an eighth of the repair's work, by making alerts 5 s late that now come on time as provisional ones. |
| Keeping the scout's own slices for the exact run | It would save the second pull. But the two runs' shards arrive at different times, so each would need the other's record of what it holds. |
| Several pulls in flight to one journal | With three journals and a vault, the link was already full. |
| A bound on all pulls of a node together | With 64 sources and 8 threads they can ask for 512 MB, which is over 3 s of such a link, and control's news waits behind that. A bound needs a run at full size. |
| Leaving out of a band's replay what its cells' images hold | The slice's partitions had 500 MB of log in all, so it would save about a twentieth of a loss's bytes. |
| Checkpoints by packet time in a repair | A loss 18 s after a cut of 30 s finds them twice as old as usual. To renew them would add a lap and a half of writes to the repair, on the links that bind it. |
| A shorter wait before the horizon follows a tap that has returned | Those 2 s keep the frames of a tap that has started behind the same cut. |
| Threads for the work between rounds | A profile of a replay had 15% outside the workers' and runners' threads, with the sockets and rounds that were not shared. |
