# The journal's encoding, and reading it back

## The problem
Every journal byte is written to three disks and crosses the network four times; we reckoned about 4 ns of CPU a byte
over the cluster. A plain record (time, tuple, flags, sequence number, length) is 30 bytes for IPv4, which alone
would be over the whole budget of 100 ns a packet. The aims were under 12 bytes of header and under 20 with payload,
at 10 ns to encode and 5 to decode. **The bytes were beaten and the times were missed.**

A slice (one shard's part of one source's 100 ms) must stand alone, since any worker may pull it at any time. So no
dictionary outlives a slice.

Figures are from `cargo run --release -p seine-detect --example stages -- SPEC [SHARDS [BATCH_MS]]`, on shared AMD EPYC
virtual machines. Bytes repeat exactly. Times vary by up to 2x from minute to minute, so only those in one table compare.
"Ingress" is parsing a frame in the cache, thinning its payload and encoding it. "Shard" is decoding, merging, flows
and local rules. Unless said, the trace is `rate=2M` on four taps with nanosecond stamps.

## Bytes
| step | bytes a packet |
|---|---|
| time deltas of 2 to 4 bytes, one kind byte, a repeated tuple as a 2-byte distance | 7.85 |
| the tuple of the packet before in no bytes, and no sequence number on a bare ACK | 5.96 |

About 0.5 of each is payload, and most of the rest is time. The guess had been that a slice of 57 packets would hold
many flows, and that the reference's width would be a detail. But under 1% of flows carry 86% of packets, so a slice is
mostly one or two flows, and "the same again" took off nearly the whole 2 bytes.

A repeated tuple is a distance back into the slice, as in LZ77, and not an index into a table. An index would take one
byte for two, but a distance needs no table in the reader, and the writer's hash table needs no clearing: it compares
the bytes, and any 12 equal bytes will do. The index was not built.

| trace | packets a slice | bytes | ingress ns | shard ns |
|---|---|---|---|---|
| default | 56 | 5.97 | 53 | 62 |
| `read=15%` | 56 | 6.73 | 66 | 62 |
| `ipv6=100%` | 56 | 6.86 | 54 | 68 |
| `rate=8M` | 190 | 5.95 | 62 | 49 |
| `rate=100k` | 18 | 6.78 | 39 | 87 |
| 256 shards | 196 | 6.01 | 55 | 54 |
| batches of 20 ms | 16 | 7.09 | 53 | 84 |
| `flood=1M` | 71 | 9.16 | 63 | 134 |
| `flows=2M`, while they open | 49 | 12.73 | 80 | 107 |

One run each, side by side. The low figures rest on the generator's elephants. Where no tuple repeats, the format gives
15 to 17 bytes for IPv4 and 39 to 41 for IPv6. Small slices cost little in bytes but much in time, so fewer shards or
longer batches are the lever at low rates.

## Time
The first reader merged the lanes and then decoded. The second decodes each lane 32 packets ahead and merges after.
Four alternating runs on an otherwise idle machine, which also differ by the second step above:

| | ingress ns | shard ns, 4 taps | shard ns, 32 taps | decoding alone |
|---|---|---|---|---|
| merge, then decode | 66-77 | 68-84 | 81-93 | 18-20 |
| decode, then merge | 62-72 | 63-70 | 87-90 | 13-15 |

Twice the largest item in a profile was not work but a stall: a 16-byte load of something just written as smaller
stores. Copying a stamp took 22% of the decoder, and pushing a default record before filling it 20% of the look-ahead.
Records are now filled in place, in slots that are reused.

The third reader decodes, hashes and prefetches a repeated packet once, and keeps 16 bytes for each repeat. Twelve
runs of each at the same time, median (range) of the shard's ns:

| trace | every packet decoded | repeats reused |
|---|---|---|
| default | 47.8 (45-57) | 42.8 (41-50) |
| `rate=8M,cut,attacks=none` | 48.5 (38-68) | 43.6 (37-62) |
| `taps=32,attacks=none` | 72.3 (59-89) | 68.0 (55-96) |

Decoding alone went from 9.3 to 8.1 ns, and ingress was 40 ns in both. We had hoped for twice the gain. The look-ahead's
share of the profile halved, but the loop that merges and applies grew: it seems to wait on its own chain of loads, and
on the branch between IPv4 and IPv6, which the merge makes random.

In the encoder, trying the previous tuple before the hash table (a branch, but one cache miss fewer) against always
using the table (no branch) gave 51-76 against 43-57 ns in six runs on a loaded machine. That is within the noise of
those runs, so no gain is claimed for the first, which is the one kept.

## Not tried
- Dropping the middle of a run of plain packets at ingress is wrong: another tap's SYN or RST can fall inside the run,
  and then the time of the next packet decides an attempt. A worker sees all lanes, and could skip such packets exactly
  for a flow that is neither pending nor closed. That would spare most packets the merge and the lookup.
- Cutting stamps to microseconds would save about a byte, but changes answers.
- A general compressor over a batch: what is left is mostly the noise in the stamps.
