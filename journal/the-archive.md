# The archive of flows
The flow history needs a store that takes 1M records a second at 25 bytes each, holds each record once through any fault, and can be read by DuckDB as it is.
[Its README](../crates/archive/README.md) has the design. Figures are from a shared 32-core machine with a load of about 20, on `Synthetic`'s records.

## How to commit
| Option | Why not, or why |
|---|---|
| The Parquet file is the commit: created under the next number, with the progress in its footer | Rejected on paper. Its name must be the same for all rivals, so it cannot tell its times, and a search would read every footer. After a merge or the retention has deleted a number, a writer that stood still can create it again. |
| Files under any name, and a manifest of those that count, as in Delta Lake and Iceberg | Rejected on paper. A crash leaves a file whose records are written again, so `read_parquet('**/*.parquet')` would double them. |
| A lock or a lease | Rejected on paper. A paused holder stops everybody, or needs the fence anyway. |
| **A pending file, an entry created if absent, and then a move** | Chosen. It costs one copy in a bucket. |

The tests crash, fail or pause an archiver before and after each call to its storage. On a folder they all passed at once. **SeaweedFS found a mistake:**
with four archivers racing, two made the same copy, and the slower landed after that file had been merged, so `flows/` held 40 records twice. A copy is not atomic
with its source's deletion. Now a file rests for ten minutes before it is merged, and upkeep deletes a part that lies beside its merged file.

## Checksums
The `parquet` crate writes no page checksums and does not turn on zstd's, and the release aborts on a panic. So each column chunk has a CRC-32 in a seal before the
footer. That makes a chunk the unit of reading, and is why row groups are small. A Bloom filter is read whole for the same reason: a changed bit there would say "nobody".

## Encodings
Bytes a record, in files of 2M records, with zstd 1. Each column was tried in all three ways.

| Column | Plain | Delta | Dictionary |
|---|---|---|---|
| Client, IPv4 | 0.71 | **0.30** | 2.28 |
| Server, IPv4 | 2.79 | 3.49 | **2.90**, since a hunt then tests each value once |
| Start | 3.66 | **3.39** | 5.53 |
| Duration | **3.13** | 3.40 | 4.35 |
| Client's port | 2.46 | **2.06** | 2.81 |
| Server's port | **1.07** | 2.09 | 1.16 |
| Packets, to the server | **0.78** | 1.28 | 0.83 |
| Packets, to the client | 1.07 | 1.34 | **0.91** |
| Bytes, to the server | **1.63** | 2.00 | 1.72 |
| Bytes, to the client | **2.26** | 2.59 | 2.67 |
| Whole file | 25.8 | 28.5 | 31.8 |

The first guess, with dictionaries for all counts, gave 25.17. The choice above gives 24.45, of which names take 3.3 and Bloom filters 0.6.
Times are kept in microseconds, as EVE prints them. Nanoseconds would add 20 random bits.
