This design was replaced by [cells and their images](store-cells.md).

# Followers that only log

## The problem
Each of the store's three replicas applied every update. On a carrier's mix that was 260 of the keepers' 380 ns a packet. Large
partitions had two faults besides. A follower stood still for its snapshot, which stopped alerts while another keeper was down. And
a keeper counted as caught up once it held the log, so `seine restart` went on before it could serve.

The limit on the other side is 3 s for the slowest alert when a keeper freezes, also with 1 GB in one partition.

All figures are from a shared 32-core machine with a load average of 40 to 80, so only those in one row compare. There a MB of log
took 35 to 55 ms to apply, and a MB of snapshot about 3 ms to make. Loading was not timed alone, and is counted as an eighth of applying.

## Options
| Option | Verdict |
|---|---|
| Followers only log, at any size: "Try followers that only log at any size" | Lost. A frozen leader cost 1.7-1.9 s up to 250 MB of state, but 5.5 s at 550 MB and 11.8 s at 1,070 MB. |
| Only log while loading and replaying would be quick, and otherwise all apply | Not enough alone: a carrier's mix at 0.3 Mpps outgrows it in 40 s. |
| One follower applies, at any size | Not built. The leader may fail while that one makes a snapshot for seconds. After any failure the third needs tens of seconds to stand in, and a second fault in that time would break the recovery limit. |
| **None, one or all apply, by the state's size** | Kept. [Replication](../crates/replica/README.md#who-applies-the-log) has the sizes. |
| No follower applies up to 32 MiB of snapshot | Not built. To make, send and write one for each 8 MiB of log would cost about what a standby does, and the leader would stand still for 100 ms. |

Three things keep a failover short.

- **Applying is the default.** A follower only logs while its leader keeps saying so, and that word lapses after one and a half
  heartbeats. The replay thus runs while the election is awaited, and is nearly free when a keeper freezes.
- **One number says how far a member is from serving:** its backlog in bytes. It decides who may only log, who is caught up, who may
  be handed the lead, and whether a member that was just elected should pass it on. Bytes were chosen over measured time because a
  follower that does not apply has nothing to time. Rules that cost far more for a byte than the built-in ones make failover slower.
- **The log does not wait for the state.** A follower makes and loads snapshots on another thread, and replays a piece in each turn.

## Result
Keepers' ns a packet for files at full speed, three alternating runs. These states are small.

| Mix | All apply | Now |
|---|---|---|
| Carrier | 334-363 | 203-220 |
| Default | 110-126 | 77-95 |
| Real | 116-132 | 110-116 |

The gain shrinks as the state grows. Over 120 s of the carrier's mix at 0.3 Mpps, most of it with a standby, keepers took 18.7-18.9
CPU-seconds against 22.3-23.1. **From about 500 MB in a partition nothing is saved.** More partitions keep each one smaller.

| Slowest alert, s | All apply | Now |
|---|---|---|
| The leader freezes, with 30 to 100 MB | 1.6 | 1.3-1.6 |
| The leader is killed, with 14 to 120 MB | 0.4-0.7 | 0.4-0.7 |
| The leader freezes, with 760 to 1,060 MB | | 1.6-2.1 |
| A follower is frozen for 60 s, through snapshots of 230 MB | | 0.5 |
| All keepers are killed, with 1,170 MB, soon after their snapshots | | 7.5 |
| `seine restart` with 1,440 MB, which took 57 s; the disk stalled once for 2.6 s | | 4.5 |

| The same under a flood of 150,000 sources a second, which builds 2.8 GB | Before this work | Its first version |
|---|---|---|
| The leader freezes | 1.5, 2.2, 11.4 | 1.9, 2.2, 2.8 |

The old `seine restart` made alerts 65 s late in that run. The new one waited until the traffic had ended, so it gave no figure.

## What went wrong
- **The last snapshot is no measure of the state.** In a flood the next was 281 MB after one of 74. The tables' memory now counts too.
- **A log twice as long as the snapshot was far too long.** Snapshots cost a fifteenth of the same bytes of log, so they now come two to eight
  times as often. That costs disk writes: up to four bytes of snapshot for a byte of log.
- **Healthy alerts stalled for 2 to 5 s in two batches of runs,** about when snapshots were written. In the second, six clusters shared
  the disk, a probe's own sync took 1.2 s, and those in which all replicas applied stalled alike. Snapshots are not paced to the disk.
- **A handover for a snapshot still shows under a flood.** The slowest healthy alert took 0.4 to 0.9 s at 60,000 new sources a second, and
  1.2 s around two of four handovers at 80,000. The cause was not traced.
- A follower that only logs first reads its log at a failover, so damage there shows later than it did.

## What is left on the leader
An update of the carrier's mix takes about 1,000 ns, of which 560 wait for the tables' memory, mostly at the prefetch instructions.
The merge by order takes 105, and checking a report 14. The central partition is about 1% of a keyed one.

- Huge pages from 16 MiB of heap on, in place of 256: keepers took 207-280 ns a packet against 203-220, and 99-146 against 77-95.
- A flat sort in place of the merge's tournament might save 4 ns a packet. It would need a second path for long backlogs, and was not built.

## Backlogs and handovers
Each member reports its *backlog*: the bytes of log that it has yet to apply, and an eighth of any snapshot that it must
load or is making. A follower that should apply is not caught up while its backlog is over 16 MiB. The lead is only handed
to a member with next to none, and a member that is elected while it is behind hands over at once.

A follower makes and loads large snapshots on another thread, and goes on logging. A leader whose snapshot is 16 MiB or more
first hands over. It stands still for the snapshot only if it is alone, or if nobody can take over before its log has doubled.
These sizes are multiples of `transfer_piece_bytes`.
