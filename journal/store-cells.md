The cells and their images stay, but [runners](runners.md) now compute them, and not the leader.

# The store in cells, on its leader alone

## The problem
After five minutes of the carrier's mix at 1 Mpps, keepers took 561 ns a packet, against a limit of 8. [Followers only logged](followers-that-only-log.md)
while the state was small, but from about 150 s all three replicas applied every update. Each also wrote the whole state as a snapshot, with up to four
bytes for a byte of log, and a leader had to hand over before it made one. The limit on the other side is 3 s for the slowest alert when a keeper freezes.

## Options
| Option | Verdict |
|---|---|
| Track changed entries, and write deltas on a base | Not built. 23-38% of entries change in 30 s, so it gains about 3x. Every table needs dirty bits and tombstones, the base is still written at once, and loading is still one thread's job. |
| **Divide the keys into 32 cells, and log one cell's image after another** | Chosen. A cell is a whole small store, so the rules need only `save` and `load`. Images are ordinary entries: there is no snapshot to send, and no pause for one. Cells load and replay side by side. |

Reports pay for images, byte for byte. So images are a fixed share of the log at any size of state, and are as even as the traffic. The log holds
about twice the images' size. What is replicated is only a catalog of where reports and images are, which costs a follower nothing for an update.

The state of formats 1 to 3 has no cells. It runs as one until the updates name theirs, and is then divided by the keys' routes.

## Takeovers
"Quiet" is a virtual machine of 8 cores with the whole cluster on it. "Busy" is a shared one of 32 at a load of 60 to 85. Each figure is one run.

| The leader freezes | Machine | State; log | Slowest alert |
|---|---|---|---|
| No standby; cells replay as long jobs, on 4 MiB of updates each | Quiet | 339; 423 MB | 4.9 s |
| The same | Busy | 282; 365 MB | 5.9 s |
| The same with jobs of 1 MiB, under a flood | Quiet | 363; 237 MB | 3.3 s |
| No standby; short turns with helpers (two freezes) | Quiet | 211; 323 MB | 2.9 s, 2.8 s |
| **The same with a byte of image for each byte of report, not for two** | Quiet | 230; 261 MB | 2.2 s |
| **A standby**, under a flood | Busy | 1,313; 705 MB | 1.6 s |
| A standby, under a flood, with the earlier tables of rules | Busy | 1,932; 606 MB | 2.2 s |

I had expected the replay to bind, and it did not. A profile of the second run showed the replica's own thread busy for 3.3 s, half of it in zeroing fresh
pages: it read far ahead and queued the updates for the jobs. The replay itself took 4 CPU-seconds for each follower, and ran after it. So the jobs are
gone. The replica reads one piece, shares the cells with whichever helpers come, and uses the same buffers again. The same code serves a leader in a
burst, such as 40 million new flows in a second, which had waited 4 s for one thread in each partition. That gain has not been measured.

No replay can be quick at every size, so a large store has one standby. It applies each update a second time, which on the leader takes about 60 ns a packet of the carrier's
mix. Writing images more often would bound the replay too, but for 1 GB it would take about five bytes of image for a byte of report, on three disks.

| Other faults, under a flood | Machine | State | Slowest alert |
|---|---|---|---|
| A follower is frozen while images are logged | Busy | 1,285 MB; 2,123 MB | 0.4 s; 0.7 s |
| `seine restart` | Quiet | 427 MB | 1.1 s, and it took 13 s |
| The same | Busy | 1,260 MB; 2,267 MB | 1.2 s and 4.3 s; it took 62 s and 83 s |
| All keepers are killed | Quiet | 450 MB | 5.4 s |
| The same | Busy | 374 MB; 1,255 MB | 11.3 s; 9.4 s |

## Keepers' cost
Three paced sources of the carrier's mix at 1 Mpps in all, on the quiet machine, in ns a packet. Other work on the journal and the rules landed between these builds. One run each.

| Build | Age | The three keepers | In all |
|---|---|---|---|
| 5a64161, with one standby so far | 105 s | 274, 201, 89 | 564 |
| Cells | 105 s | 200, 57, 59 | 316 |
| With layers, and checkpoints sealed once | 105 s | 174, 47, 51 | 272 |
| The same | 215 s | 184, 46, 51 | 281 |
| With twice the images, and layers sent apart | 305 s | 212, 60, 66 | 337 |

The floor of a third is missed. The last rise is more than its 1.5 bytes a packet explain, and was not traced.

## What went wrong
- Each cell asked the process's cache for the compiled rules. With many clusters in one simulator process the cache missed, every cell had a program of its own,
  and 500 seeds took 13 GB. The engine now compiles once.
- A large cell was first saved on another thread from 64 transfer pieces on. A simulated keeper whose jobs take 6 s then held alerts up for 45 s, since output waits
  for the cell on any thread. Only a cell over 128 MiB now goes away, to keep heartbeats going.

## What is left
- **Alerts wait while a cell is saved.** That is a 32nd of a keyed partition, but all of the central one, and all of a partition whose keys share one route.
  The standby could make such images and send them to the leader.
- Of the keepers' 231 ns on the quiet machine at 100 s, the kernel had 100, the rules 60, and the store's sorting and queues about 8. An update takes 1,200 ns there,
  with cold caches in each round. A standby that applied every few seconds would have warm ones.
