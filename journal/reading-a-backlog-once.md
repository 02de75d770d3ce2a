# Reading a backlog once
**Problem.** A pull read whole batches from the disk, checked them, and cut one node's slices out. Nodes that were over 128 MiB apart shared no read, so a repair or a replay read its backlog once for each node, on the turn that also takes appends.

| Option | Verdict |
|---|---|
| Hold back the nodes that are ahead, so that the cache serves all | No. It needs a new wait, and the heirs of a lost node would still read the other nodes' slices. |
| **Read only the wanted runs** | Chosen. Shards go out in runs, and enveloped slices lie in the file as they are. |

The keeper cannot check a part of a batch, but the worker checks each slice. One that cannot open a slice already asked again *warily*. That pull reads and checks the whole batch, so the keeper still finds damage on its disk, and is repaired.
Batches in memory, small ones and copied ones take the old path. After each pull the disk is told to fetch as much again, so that it works while the node does.

One of four worker nodes froze at 0.62 Mpps, with 365 MB in the journals. The keepers read 389 MB from their files before, and 194 now, with checkpoints and images in both. That is one run each, and the best case of the old cache, since each journal fitted into it.
The simulator has a test of the bytes that heirs read with no cache, and one with rotten slices.
