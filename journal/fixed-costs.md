Previews have since been deleted: see [the alert log's keys](alert-keys.md). Later work is in [rounds](rounds.md).

# What a cluster costs before the first packet

## The problem
Under 2 Mpps, fixed costs decided the cost of a packet. With 3 keepers and 4 worker nodes, an idle cluster took 32 ms of CPU a second, and
one with 10,000 packets a second and no attacks took 55. The aim was a third of each. **Idle reached that (11 ms). Rounds did not (30 ms).**

Figures are ms of CPU a second for keepers and worker nodes, on a 32-core virtual machine with a load of 50 to 90. Variants ran at the same
time, and only figures in one row or table compare.

The profile was flat. What explained the cost was the number of times that a thread slept: each cost about 80 µs, whichever thread it was,
because caches are cold and the hypervisor is called. A round had 175 sleeps, 70 writes to sockets and 15 syncs, for five commits: journal,
control, partition, central and alert log. A sync was 3.5 sleeps: the data, the inode, often a bitmap, and the flush.

## Kept
Keepers only, each change against the one before, in builds with debug assertions.

| Change | Idle | 0.2 Mpps |
|---|---|---|
| **The thread that reads a frame runs its actor.** Small frames for a peer leave in one write, and a keeper's frames for itself need no socket. | 28 to 19 | 106 to 96 |
| **Chores ride along.** A thread that is awake anyway drives actors whose deadline is within 130 ms. Heartbeats, polls and notes go then, and control has no timers while all is settled. The store's followers stopped applying in between. | 19 to 9 | 96 to 69 |
| **One keeper leads all stages** where each holds every group. | 9.2 to 8.1 | 72 to 65 |
| **Previews.** Partition and central commit every 2 s, not in every round. | | 66 to 56 |

- **Threads.** All of an endpoint's threads wait on one epoll, and each task brings one. If work waits for 5 ms behind a busy thread, a timer
  wakes another. So a slow sync or a long round holds up nothing else, and a busy keeper uses as many cores as before. The price is that a
  follower's answer wakes a second thread while the leader syncs, and that a task's memory is spread over several heaps.
- **Previews** rest on the store being a function of the journal. A leader applies a report that is in no log, and the same spans are
  committed later. Only checkpoints wait for that. A preview gets no answer: its sender commits at once if control shows that alerts lag,
  if rounds pause, or if the leader refuses it. Reports over 128 KiB are committed at once, since previews send each byte twice.
- **Followers stand for election in the order of preference**, so the groups of a frozen keeper get one new leader. The slowest alert went from
  1.28-1.35 s to 1.01-1.15 s. A frozen worker node still costs 1.7-1.9 s, of which 1.5 are the wait before it is suspected. That wait stayed,
  because a wrong suspicion at the peak costs a replay.
- **Rules compile once in a process.** That did not move a cluster's start (190-300 ms), which is mostly the kernel's work on pages and files.

## What the simulator found
- When control and the store changed leaders together, the status stepped back to the last commit. Control's new leader now holds the status
  until the store has passed the horizon at which it began.
- A caller whose first guess had always been the leader took "no leader known" for no news, and waited 0.4 s after a handover.

## Tried, and not kept
| Idea | Result |
|---|---|
| Batches of 400 ms, or 100, on the carrier's mix at 0.3 Mpps | 139 and 202 against 159. The longer ones would add 0.2 s to alerts, so they stay a tuning. |
| 64 shards for 256, on the same | 146 against 159, but a pool could not grow to 200 workers. |
| Waking for a large frame every 2 MiB, not 256 KiB | 7-12% fewer sleeps, and no less CPU. |
| "Forbid huge pages until the heap is advised" | Zeroing them was a quarter of one profile of a start. Timed, it took 196-197 ms against 198-228. |
| A partition that commits downstream whenever a worker has | It worked, but one large report then cost the central partition a commit too. |

## Not built
- **A horizon that is announced before it is committed** would save a third of what keepers still spend on a round. But sources join and rules
  start at the horizon, so a new leader would need a bound on all that earlier ones have announced. That takes a lease on clocks, or makes
  the first frames of a new source late.
- **A third replica that gets its entries once a second** would save a third of each commit, and would leave two copies for that long.
- **Fewer copies of the journal's bytes.** Copying is 10% of the keepers on the carrier's mix, and encryption 8%. The three large copies
  are the first touch of cold memory, which remains with fewer of them. The two that rustls could avoid are 1.2%.
- **Fewer checkpoints.** They are about a tenth of keepers and workers on the carrier's mix, and their interval bounds a replay.

## Result
Three runs each. The later build also has a faster store and faster rules, which matter in the last row.

| | Before | After |
|---|---|---|
| Idle | 30-33, in 410 sleeps | 10-12, in 100 |
| 10,000 packets a second, no attacks | 53-58, in 680-770 | 30, in 300-310 |
| 0.2 Mpps of the default mix | 134-147, in 780-900 | 87-94, in 510-560 |

From files in small pages, a packet took 731-776 ns at 0.2 Mpps and 440-470 at 2 Mpps, or 1.7 times as much. Without ingress it is 2.8 times,
so cheaper reading will take the whole to about 2. About 20 ms a second of that is no overhead: the generator's attacks send the store 9,000
updates a second at any rate. With 48 taps, 9 keepers and 60 worker nodes at 0.3 Mpps, the cost fell by only a fifth, since each node still
polls control and pulls from each journal in every round.
