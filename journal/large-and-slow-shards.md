# Shards that are large or slow

## The problem
A check from outside stopped a cluster twice with one shard. Its packets have since been made cheap, but any shard can
become large or slow for some other reason.

| Input | What 0.2.0 did |
|---|---|
| 30 flows of one address pair, with 350 MiB of state | The checkpoint passed the limit of a message, 256 MiB, and closed the connection at each try. The journals were never trimmed, `seine scale` never returned, and the status said "Keeping up". |
| A burst of 5 s that cost minutes of processor time | The node sent no heartbeat for 1.5 s, so its shards went to the next, which stalled too. The status said "no worker node has joined". |

## Checkpoints in pieces
| Option | Verdict |
|---|---|
| A higher limit | It moves the wall, and one huge entry holds up a keeper's heartbeats. |
| Split the shard | One address pair cannot be split. |
| One unfinished checkpoint for each shard in the vault, which a new first piece replaces | An old owner that is still writing and the new one would displace each other, and each would be told that its checkpoint is saved. A replica that replays only part of the log could also choose another winner. |
| **Pieces that name their checkpoint by time and digest** | Chosen. Attempts never displace each other. Each lasts until a checkpoint as new is whole. |

The first design cut pieces wherever a message was full. Two tries at one checkpoint would then be cut differently, and neither
could finish the other. Each checkpoint is now cut from its own start. A checkpoint of an earlier format reads as one piece, so
there is no conversion. Pieces are eight transfer pieces long, which makes the simulator's small runs split them too.

With the same input, the 332 MB of checkpoints were saved, the journals were trimmed, and `seine scale 1` took 0.7 s. That is one run.

## A shard that stalls its node
| Option | Verdict |
|---|---|
| Blame the shard when the node returns | No node returns from the worst stalls, and by then the shard has stalled them all. |
| A longer wait before suspicion | Every real failure would cost more, and a stall can outlast any wait. |
| Check the time inside the packet loop | It costs the hot path, and one packet, one save or one load can be the whole stall. |
| Run all shards on other threads | Each round would pay for a handover, and small nodes now use one thread on purpose. |
| **A watchdog thread that repeats the last heartbeat, with the shard's number** | Chosen. It costs two readings of the clock for each shard and round. |

The watchdog is silent unless the process is getting a tenth of a core, so a paused or starved machine is still replaced. Rounds
shrink under a slow shard until no single one is long, so a node also names a shard that took three quarters of its time. Control
then neither benches that node nor lowers its weight, and balancing leaves the shard in place. Moving the other shards away would
gain little, since the store waits for the slowest. With the same burst, the shard was named and stayed on its node. With the watchdog
taken out, the simulator's test loses the node after 1.3 s.

The price is that a node which spins for ever through a fault of its own is named and not replaced. It [now is](bugs/j4-node-that-spins.md).

## A checkpoint that cannot be read
This was replaced by [the last option](bugs/j3-checkpoints-that-do-not-load.md). It was only named. Disks and links have checksums and other copies, so this takes a bug in saving or loading, or a flipped bit
in a worker's memory. By the time that anyone reads it, the packets that it replaced are trimmed.

| Option | Why not |
|---|---|
| Start the shard empty | Alerts would be missing. |
| Keep the checkpoint before it, and the journal since then | Exact, but it doubles the journals and the vaults, and a bug that lasts for two rounds spoils both. |
| Load each checkpoint before sending it | Exact. But loading takes 20 to 160 ns a flow against 16 for saving, and holds a third copy of the shard in memory. That would put back a size that cannot be saved. |

## The size of a piece
Checkpoints travel eight pieces of `transfer_piece_bytes` at a time, and a vault takes 16 pieces of state a second.
