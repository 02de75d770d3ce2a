# Moves without a pause
## The problem
In a planned move the old owner took a checkpoint and dropped the shard. All alerts then waited while the new owner fetched, loaded and replayed it. At full size a shard has 8 MB, and the doubling of the pool made alerts
[2.2 s late](where-the-time-goes.md#first-table-faf34aa5), where they may take 1 s.

## The design
Two nodes may always run one shard, since the store takes each span once. So control leaves the shard in the old owner's assignment until the new one has committed as far, to within a batch. Bands already moved like that.
Nothing is stored and no message changed. A node that works in shifts needs the room, and drops its shards at once. A new owner that is still behind 2 s after it has loaded is left alone, so that it can be found slow.

The simulator drains a node whose heir takes 30 ms for each turn. The figures are the greatest lag of saved alerts behind the horizon, one run each.

| Bytes in a piece of a checkpoint | Before | After |
|---|---|---|
| 2,000 | 0.4 s | 0.2 s |
| 300 | 1.4 s | 0.4 s |
| 100 | 4.2 s | 0.4 s |

It does not help the heir's other shards, which still wait while its thread loads and replays.

## Rounds on all threads
A worker node shared a round among its threads only from 8 MiB of slices, or when it was half busy. The comment said that 8 MiB take 30 ms, but at 7 bytes a packet they take 200 ms on the day's machines. So at 4 Mpps a node hovered around half busy, with
seven threads idle, and each alert waited about 100 ms for its round. Rounds are now also shared once their measured work passes 50 ms, and so are checkpoints then. This was not timed by itself.

## A spare machine
A pool with a range filled its first node, so an autoscaler that stops idle machines left one. Wanting a whole node's workers more would have kept `20..200` from ever shrinking to 20. Instead one worker stays on a second machine, and
a pool with a range and one machine names `short_of_workers`.

## A slow node in the model
The model holds four worker nodes to the share of a core at which they are 58% busy, and then one to a third of that. On today's cores the shares are 0.10 to 0.12, and under 0.1 Seine takes a node for stalled. Each build ran once, beside other work, but for the last.

| Build | Slowest alert |
|---|---|
| fa3be70e | 7.4 s |
| a6c39c89 | 6.4 s |
| a4a1505b | 26.6 s |
| 51253a0b, on a quiet machine | 154 s, and still behind at the end |

All fail, and the new builds far worse. The slow node lost its shards and got some back three times, sound nodes were dropped in between, and the status named `shard_slow`. The cause was [traced later](slow-nodes-and-steady-samples.md#the-cause).
Three changes could be to blame: the overlap's double work, the gentler cut of a straggler's weight, and the watchdog's heartbeats in long loads. The fixed limit of a tenth of a core is wrong in any case, since cheaper code brings sound nodes under it.
