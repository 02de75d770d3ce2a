# Compressing checkpoints and images
**Problem.** On [a slice of the day](a-carriers-day.md) with networks, a feed and the history, each of three keepers wrote 125 MB/s, or 26 bytes a packet. The aim was 85. **It is missed,** since the journal alone is 74.

## Which bytes
The model is a hundredth of the day: 0.62 Mpps, 400,000 held flows, 1,024 shards, and a flood from second 82 to 127. The figures are the sums of one keeper's `pwrite` and `pwritev` calls, in bytes a packet. Each line is one run.

| Seconds | Build | Journals | Vault | Partitions | All |
|---|---|---|---|---|---|
| 30 to 60 | a2156509 | 15.3 | 4.6 | 2.9 | 23.2 |
| | Compressed | 15.3 | 3.2 | 2.3 | 21.2 |
| 120 to 150 | a2156509 | 17.5 | 17.7 | 9.5 | 45.2 |
| | Compressed | 17.5 | 11.9 | 7.0 | 36.8 |
| 240 to 270 | a2156509 | 15.4 | 8.9 | 5.5 | 30.3 |
| | Compressed | 15.4 | 5.7 | 3.3 | 24.9 |

Half of the partitions' bytes were images. Padding, the copies of last blocks, snapshots and the small groups were under 0.6 together, and no batch was copied. So nothing is written twice, and there is no amplification to remove.

One shard's checkpoint at 60 s, and one image:

| Part | Bytes | lz4 | zstd -1 (fast) | **zstd 1** | zstd 3 | xz |
|---|---|---|---|---|---|---|
| Rule state | 27,540 | 0.59 | 0.51 | **0.50** | 0.49 | 0.44 |
| Flows | 24,661 | 0.83 | 0.78 | **0.75** | 0.73 | 0.68 |
| The records' table | 17,815 | 0.84 | 0.78 | **0.76** | 0.73 | 0.68 |
| The layer of contacts | 16,329 | 0.92 | 0.93 | **0.85** | 0.82 | 0.73 |
| The backlog of records | 7,299 | 0.80 | 0.75 | **0.71** | 0.69 | 0.64 |
| An image | 814,137 | 0.56 | 0.48 | **0.48** | 0.42 | 0.34 |

The guess was that the records' table and backlog were the large parts. Rule state was, and a minute after the flood it was 45% of all.

## Options
| Option | Verdict |
|---|---|
| **zstd 1 on all of it** | Chosen. It needs no change to five saved formats. [An earlier estimate](even-checkpoints.md#layers) had expected a fifth. |
| **A column for each byte of a layer's entries** | Kept. A later layer went from 0.76 to 0.65. With all columns in one frame it was 0.74, since they then share one code. |
| Shorter records by hand | Not built. Keys, nanoseconds and hashes are most of a record, and on paper it ends where zstd does. |
| A delta against the checkpoint before (`--patch-from`) | Not built. In five laps it gave 0.35 to 0.53 at level 1 and 0.21 to 0.43 at level 3, against 0.58 to 0.69 with none. But workers must hold the last one, and a vault every link of the chain. That is more disk than before, where disks are what is tight. |
| A period of 60 s | No. It doubles the replay after a lost node. |
| Erasure codes for the journal | Not built. Only that would reach 60 MB/s on three keepers, and it is another replication protocol. |

The thresholds that count these bytes were scaled, so that checkpoints and images come as often as before. A trial no longer builds a table from the layer, since any whole entries load.

A wrong guess: the first mark of a compressed block was the byte 0xc0, which "no state begins with". An image with waiting attempts does. The simulator's scouts found that, and it would have broken upgrades. The mark now has four bytes.

## Tight disks
Under three reserves of free room, checkpoints came eight times as often. On the slice that was so with half of the disk free, and they then ran without pause.
Now a lap ends before the journals could take what is free beyond one reserve. So the rate rises only as the room goes.

While a tap was cut off, the turns of all shards passed with nothing to save, and then all came as the repair began. A shard with nothing new now lets its turn go.
