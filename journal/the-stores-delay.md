# The store's delay
## The problem
[At full size](where-the-time-goes.md#third-table-a4a1505b), the store's share of a typical delay had grown from 0.23 to 0.43 s with runners, and a frozen worker machine cost the store 16 s against 6 s for the shards.

All runs here are of three keepers, eight worker nodes and 1,024 shards, with generated live taps, on four cores and the disk of a machine whose load was 120 to 200. Each ran once, so none is a published figure, and none was compared with the reference.

## A round, hop by hop
A build that logged each hop ran 500 kpps on two partitions, for 109 rounds. Times are milliseconds until the last partition or band had passed: median / 90% / mean.

| Hop | Before | With the new group commit |
|---|---|---|
| From a round's first report to its last | 8.9 / 24.2 / 11.5 | 9.9 / 24.7 / 12.3 |
| The partitions commit | 10.5 / 24.9 / 13.7 | 8.9 / **14.4** / 9.7 |
| The runners have the reports | 5.9 / 11.9 / 6.6 | 4.9 / 10.5 / 5.9 |
| They have applied them | 6.6 / 11.7 / 7.6 | 6.5 / 10.7 / 7.3 |
| The leaders have their output | 0.5 / 4.3 / 1.6 | 0.4 / 6.0 / 1.9 |
| The central partition has it | 0.2 / 1.1 / 0.6 | 0.2 / 0.9 / 0.6 |
| It commits | 4.0 / 16.4 / 5.7 | 3.6 / **8.1** / 4.5 |
| It has applied it | 0.6 / 5.5 / 1.7 | 0.6 / 5.7 / 1.9 |
| The alerts are saved | 3.1 / 9.2 / 4.5 | 3.7 / 7.8 / 4.3 |
| **From the last report on** | 39 / 59 / 42 | 34 / 48 / 36 |

So the store takes 40 ms here, and the runners' round trip 8 ms of that. **The table at full size cannot show such times.** It reads `saved_ns`, which control commits only with the next step of the horizon.
Its share is therefore a whole number of batches, and 0.23 against 0.43 s is one of them. A few milliseconds more can make that difference. In these runs too the status showed 0 to 0.4 s.

One wait was needless. A leader waited 16 ms for all recent senders, also for those whose reports of this round it had already written. So a round that was drawn out over more than 16 ms paid them in full for its last report.
It now leaves out a sender that is less than half way through its last pause. Rounds at full size are drawn out over 60 ms, in journals, partitions and the central one, so up to 48 ms may go there. That is not measured.

Feeding runners before the commit would hide both commits, or 14 ms here. It was not built, since a runner would then have to notice entries that a new leader has replaced.

## A lost band
One partition took a forty-fourth of the day: 1.4 Mpps, and a flood of 230,000 SYNs a second from second 15 to 105. At second 200 a node with one band was frozen.
The first run showed the fault. Reports paid for images, and after the flood they came at 1 MB/s, so its updates would have stayed in every replay for ten minutes. The leader also read each report from the disk by itself, since logs bypass the page cache.

| Option | Verdict |
|---|---|
| Read a transfer piece of reports at once | Chosen. It costs nothing without a replay. |
| Four times the images for each report | Not built. A flood would pay most, when the disks are busiest. |
| Renew all images in each period of checkpoints | Not built. A large and quiet store would be written again and again, though its replay is short. |
| Renew them in a minute, while the reports are over 32 MiB and over a quarter of the images | Chosen. That writes at most about four times the reports' bytes in the long run. |
| Start each band at its own oldest image | Not built. Of a machine's dozen bands, one nearly always has the partition's oldest. |

| Build | Flood's frames refused | Store at the freeze; its log | Shards level | Alerts saved |
|---|---|---|---|---|
| 9f7cb68f | 2.9M | About 630 MiB; 1,277 MiB | 8.5 s | **17.5 s** |
| With both changes turned off | 16.5M | 218 MiB; 346 MiB | 10 s | 10.6 s |
| With both | 12.4M | 320 MiB, and 647 at the peak; 314 MiB | About 6 s | **6 s** |

**These runs do not measure the gain.** The grant follows the machine's load, so each let in another share of the flood, and the second was short of CPU. They show that the log fell from 548 to 314 MiB within a minute, where the first run's only grew.
The new runner was level after 8.1 s in the second run, and 3.8 s in the third. A unit test holds the bound on the replay and on the bytes that it costs.

With no flood the runs are alike, and the node was frozen at second 100, with 107 MiB in the store. The machine's load was about 80.

| Build | The partition's log | The new runner has loaded; is level | Slowest save |
|---|---|---|---|
| Both turned off | 184 MiB | 0.7 s; 2.0 s | 3.9 s |
| Reading ahead alone | 180 MiB | 0.5 s; 1.9 s | 3.2 s |
| Both | 158 MiB | 0.6 s; 2.0 s | 3.8 s |

**So neither gains anything here for a small store.** That single reads were slow on the day's busy disks is a guess, which only such machines can test.

## No last round on earlier formats
`Command::LastRound` also moved the horizon of a cluster of format 5 by a nanosecond as it opened, which its saved sample showed. Those stores reported their tallies in every round, so control now starts that round only once time has moved under format 8.
