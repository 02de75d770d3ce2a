Since format 2, progress is kept [for each timeline](the-archives-timelines.md), and control remembers the archive.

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

## Speed
`seine bench history`'s code was built as a release example and run on 20M records in RAM, on four cores of a machine with a load of 40 to 65. The builds ran in turns, three times each, with one seed.
Searches are in seconds of CPU.

| Build | Writes, M a second | CPU, ns a record | Bytes | A common peer | A name | A feed of 10,000 |
|---|---|---|---|---|---|---|
| First (fc219667) | 1.02, 1.14, 1.17 | 980, 873, 851 | 24.45 | 0.29, 0.27, 0.24 | 0.20, 0.18, 0.17 | 3.81, 3.90, 3.52 |
| Row groups encoded on up to four threads; dictionaries searched by place | 1.91, 2.10, 1.98 | 1,041, 881, 967 | 24.45 | 0.17, 0.17, 0.22 | 0.13, 0.15, 0.17 | 2.58, 2.69, 2.31 |
| Bitmaps before the feed's list | 1.86, 2.03, 1.86 | 1,004, 961, 1,013 | 24.45 | 0.22, 0.17, 0.21 | 0.18, 0.13, 0.14 | 1.80, 2.21, 1.89 |
| Pages of 2,048 rows, not 8,192 (not kept) | 1.82, 2.10, 1.38 | 976, 956, 1,024 | 25.07 | 0.15, 0.14, 0.20 | 0.12, 0.14, 0.14 | 1.77, 1.56, 1.50 |

The second row has two changes, of which one touches only writes and the other only searches.

- **Threads:** 1.7 times the rate, for about 7% more CPU. One thread was just at the target, with nothing to spare for receiving the records.
- **Places:** the crate's reader makes a counted reference for each text, and 12,000 for each dictionary. Handing it the numbers from 0 as the dictionary gives places instead, and takes a third off a search that finds something in most groups.
- **Bitmaps:** `List` is built to be sent, and searches by bisection. Two bitmaps take a quarter off a hunt. They have since [moved into `List`](names-in-quic-http-and-dns.md#a-large-feed).
- **Small pages** take a further fifth off, but cost 0.6 bytes a record, which passes the limit of 25.

The review that asked for this proposed hourly summaries by peer, at 3.5 bytes a flow. They were not built: Bloom filters meet the targets at 0.6 bytes. A search's cost still grows with
the span, so a peer in a whole week of a million flows a second needs them, or several archivers for one search.

## At 100M records
`seine bench history`, built for release from 0c7b099b, on four cores. Seconds by the wall clock: cold, and then three warm runs.

| Run | Writes, M a second | One host's hour | A rare peer | A common peer | A name | A feed of 10,000 |
|---|---|---|---|---|---|---|
| Seed 176486709, load 80, with compilers on the same cores | 1.58 | 0.52; 1.03, 0.84, 0.86 | 1.08; 0.79, 0.72, 0.30 | 12.11; 6.52, 5.17, 5.74 | 5.84; 3.98, 5.26, 3.33 | 21.24; 36.91, 10.17, 3.11 |
| Seed 3593296333, load 40 | 2.28 | 0.09; 0.05, 0.04, 0.05 | 0.10; 0.03, 0.03, 0.04 | 0.80; 0.33, 0.32, 0.33 | 0.57; 0.29, 0.37, 0.31 | 2.72; 2.37, 2.37, 2.46 |

Both took the same CPU time within a third. Searches ran at niceness 19, so in the first they starved. They now run at 10, which was not timed. On two cores, three runs of 10M records wrote 1.88, 1.95 and 2.01M a second.

**1,000M records on eight cores were [run later](the-historys-figures.md#searches).** Five times the second row would be 0.25 s for a host (target 1 s), 0.2 s for a rare peer and 1.7 s for a common one (2 s), and 12 s for the feed (30 s).
With cold files the common peer would take 4 s, and miss.

## Found by repeating the tests
- In 1 of 20 races on a folder, a commit failed: `object_store` removed `pending/` as it emptied, under another writer. Upkeep now removes only the folders of past days. The old code failed 1 of 150 further runs and the new none, which is too few to prove it.
- An answer with no `--until` ended where the history did, and so said 100% while an archiver had stored nothing for an hour. Its span now runs to the detector's time if the history is over a minute behind.

## Feeds as people save them
`seine hunt` reads feeds with the code of `lists load`. Of 69 variants of a plain feed and a CSV file, 64 gave the same contacts. The other five were refused with their cause: empty (twice), only a header, a NUL, and a Markdown fence.
