# What a round costs the keepers

## The problem
With one rule that keeps no state, three keepers took 85 ms of CPU a second for the carrier mix at 1 Mpps, after [sealing once](sealing-once.md). Copies and ciphers
were about a quarter of that. Deleting [previews](alert-keys.md) had also brought a round from two commits back to four, and five when it has an alert.

Figures are ms of CPU a second, from builds without LTO on a busy virtual machine. Only clusters that ran side by side compare.

A trace of one round had 72 turns of actors, 12 syncs, 34 writes to sockets and about 100 sleeps. The profile is flat, since each turn starts with cold caches.
A small sync takes 260 µs and four sleeps, and waking a thread takes both ends 50 to 100 µs. In a live, aged cluster with all rules:

| Part of 275 | |
|---|---|
| The store | 87 |
| Sockets, with the wake-ups that they cause | 46 |
| Raft, the pool, control and other logic | 57 |
| The kernel's copies; GMAC | 18; 13 |
| Writes and syncs | 17 |
| Waiting, timers and other system calls | 17 |
| TLS and the files' cipher; page faults | 13; 6 |

## Kept
| Change | Gain |
|---|---|
| **One thread watches the sockets.** While it runs tasks, nobody is woken for 5 ms. Before, each arriving piece of a frame, and each answer during a sync, woke another thread. With it came Reno for loopback peers, in place of BBR's timers. | 117 to 104 and 108 to 98; sleeps 572 to 493 and 576 to 459. On the default mix at 0.3 Mpps, 68 to 65. |
| Reno alone, set for the whole system | 88 to 82, one run each |
| A reader wakes once for a large frame, and chores ride only with a task that is due. | 98 to 96, which is within the noise; sleeps 641 to 612 |
| **A batch that is cut early starts no round.** Control waits for the grid, unless a file runs at full speed. | One round in each 200 ms, where a busy tap made two or more. Not timed alone. |
| News that does not move the horizon waits from when it came. It waited from the last step, for less than a round, so the first of several journals cost a commit of its own. | Not timed alone |
| Checkpoints are sealed as batches are. | TLS in the keepers went from 23 to 11, in two profiles on different machines. |
| A busy paced file is read as its frames fall due. | The delay went from 355 to 290 ms at 1 Mpps. |

Setting the low-water mark after each read was a mistake once it could be 8 MiB, because it then changed every time. It is now set only before a wait.

## Failing over
- **An election that comes too early is soon repeated.** If the member with the longer log stood while the other still trusted the leader, both failed, and the next attempt came after 0.8 to 1.6 s.
  A test shows that. It may be why a frozen keeper held its journals for 2.7 s at 62 Mpps, but that is not proved.
- **A caller that learns of a new leader sends all of that group's calls again at once, in order.** Each batch used to find out by itself, and one that came early made the whole window go twice.

The slowest alert in `seine drill`, on the carrier mix with three worker nodes, one run each. Between the two, checkpoints also came to be spread evenly.

| Frozen | Before, at 0.7 Mpps, with a generator that barely kept up | After, at 0.5 Mpps |
|---|---|---|
| A follower | | 0.6 s |
| The leading keeper | 1.6 and 2.1 s | 1.1 and 2.1 s |
| A worker node | 3.9 and 3.5 s | 2.4 and 3.1 s |

So a frozen worker can still pass the floor of 3 s. Half of its time is the wait before it is suspected, and most of the rest is the replay.

## Tried, and not kept
| Idea | Result |
|---|---|
| Writing logs over zeros | 260 to 185 µs a sync. But small entries already rewrite their last block, and large logs reuse their files. The file's time still costs an inode write, on ext4 with no journal. |
| `O_DSYNC` for a write and a sync | The same time and sleeps, on a disk without FUA |
| Larger socket buffers; no slow start after idling | 83 and 83 against 82 |
| Setting the pool's alarm less often | All its calls were 0.9. |

## Not built
- **A leader or third replica that syncs once a second** would save about 6, and leave two copies on disks for that long.
- **Silent idle groups** would save about 4, and need a way to learn of a lost keeper apart from Raft.
- **Several sealed entries in one message.** With four taps, a follower often syncs once for the first batch and again for the rest.
- **Suspecting a worker after 1 s.** A starved node's rounds may take 1.3 s, and a wrong suspicion costs a replay.

## Longer rounds, and many groups
The aims were half the CPU on a live tap, and a quarter of the keepers' CPU with many nodes and journals. **Both were missed.** The profile stayed flat: on the tap, the store's rules took a quarter,
writes and syncs a fifth, and sockets with TLS a fifth. With many groups, serving pulls took 4% and writing to sockets 15%.

All figures are from four cores of a busy machine. *Tap* is the keepers' ns a frame on the carrier mix at about 0.48 Mpps, side by side. *Many* is their cores, with 40 worker nodes, 120 taps and journals,
12 partitions and 12 keepers, in two runs in turn. Larger shapes were not run.

| Change | Tap | Many | Kept |
|---|---|---|---|
| Control moves the horizon for every second batch | 310, 334, 307 to 306, 324, 301; the whole cluster gained nothing | 1.06 to 0.88 in one run, and workers 0.83 to 0.60 | No |
| Batches of 400 ms too | To 298, 316, 286; the whole cluster gained 1 to 3% | 1.06 to 0.84 in one run | No |
| **Only one thread waits for the pool's timer.** It had woken all, and a keeper has one for each replica. | 287 to 281 in one run, which is noise | 0.78, 0.81 to 0.69, 0.74 | Yes |
| Heartbeats ride along after 208 ms, not 130 | 281 to 284 | 0.69, 0.74 to 0.78, 0.87, since idle groups then wake by themselves | No |
| Rules are recorded once in a run, not at each new map. Placement counts its loads once, journals compare their notes in place, and small buffers start at their usual size. | Not timed alone | Not timed alone. The first was 5% of a profile while replicas moved. | Yes |
| A worker node lists its open pulls once in a turn | | Not timed. Planning pulls was 39% of a node's profile with 240 journals. | Yes |
| No thread for a sync, [unless the disk is slow](what-a-keeper-can-know.md#the-end-of-a-sync) | Not timed alone | | Yes |

The guess was that rounds are most of the cost. Two first runs with batches of 400 ms gained 7 and 10% of the whole, one of them against a cluster under the profiler, and the three above did not repeat that.
Heartbeats and long polls fill the gaps, and the median alert goes from 0.21 to 0.37 s. So the last version lengthens rounds only from 1,000 calls a round, and while alerts take under 0.8 s.
It passed the simulator's seeds, but adds a stored setting and was finished too late for this release (a6d3df05, on `tried/long-rounds`).

Not built:

- **One pull for each keeper.** Each journal would still cut its own slices for each node, and small frames for one peer already share a write.
- **Padded commits, with no second file.** That file is also what shows a torn append to be unconfirmed.
- **Images and tallies that wait for the next commit.** They were about a fifth of all commits with long rounds.
