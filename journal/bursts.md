# Bursts and columns at ingress
Ingress's loop took 190 to 210 ns a frame on the carrier's mix, against a limit of 13 to 15. It decoded, hashed, thinned and wrote one frame at a
time, with about 550 instructions and four or five branches that cannot be foreseen: the family, the tags, TCP or UDP, data or none, and the thinner's verdict.

All figures are from `cargo run --release -p seine-batch --example encoding`, on one thread of a machine that other builds kept busy. Only those
in one row were taken side by side. Every design writes the bytes that frames give one by one, and `tests/bursts.rs` holds them equal.

| Step | Before | After | Taught |
|---|---|---|---|
| Scalar bursts of 64, sorted by kind of header (bb724f5): carrier; default; real | 211; 136; 176 | 183; 127; 175 | Fewer mispredictions, but no fewer instructions |
| Columns of natural widths, left to the compiler | 178 | 176 | The two largest loops were not vectorised |
| Columns of whole words, and frames prefetched while writing (66bf3e5) | 132, 116, 134 | 87, 88, 94 | |
| Writing a burst one turn late (40f5ee6) | 87, 88, 94 | 90, 89, 107 | Nothing by itself |
| With that, three lines of the thinner's table prefetched | 111, 109, 90 | 102, 108, 101 | Within the noise; the profile shows 8 ns of waiting fall to 5 |
| Prefetching frames as lines that are read once, on a quiet machine (not kept) | 95, 95, 93, 93 | 86, 97, 107, 91 | Nothing |

The thinner's [own table](thinning-at-speed.md) changed between the first row and the second.

## Wrong guesses
- **That those rows are the gain over 5a64161.** "Before" in the first row is the new code given one frame at a time. The old fused loop kept a packet in registers, and on the default mix from a warm
  buffer, where its branches are foreseen, it takes about 70 ns, which is what the columns take. They gain where headers vary and frames are cold.
- **That branches were the cost.** These cores run about 5 of the product's instructions a ns, so 550 of them take 110 ns with no stall at all. Sorting frames by
  kind added instructions for each branch that it removed.
- **That the compiler takes any loop without branches.** It gave up on loops that write columns of several widths in one struct, since it then needs a
  check for each pair of columns. It also gave up where an inner loop over an array by value, `array::map` or `array::from_fn` was left standing. `-C remark=loop-vectorize` says why.
  Now every column that a vector loop writes has 64-bit words, and small values are packed.
- **That a burst's frames can be prefetched in one go.** 128 prefetches in a row stalled for 12 ns a frame, and the frames still missed for 22 more. Two for
  each record written, 64 frames ahead, cost 9 to 11 and leave 6. So a source should lend several bursts at once.
- **That the thinner's slots were asked for too late.** Giving them a whole burst's writing to arrive changed nothing. A search for a new key in a segment that is three
  quarters full passes eight slots, which is three lines.

The hash of an address pair is stored state, so it could not be made cheaper. `folded_multiply_in_vectors` builds it from 32-bit products, in an order that the compiler
does not fuse back into one wide product.

Intrinsics were not tried in the product. The compiler's code for parsing is 22 instructions a frame, and the same source serves AVX2, other processors and the general path.

## Where the cycles are
One profile of the carrier's mix, at about 100 ns.

| Part | ns | What binds |
|---|---|---|
| Waiting for frames, which are as cold as in a large ring | 18 | Two lines a frame, on small pages |
| Copying words out of frames | 5 | Instructions |
| Vector loops: tags, parsing, three hashes, classes, checksum | 11 | Instructions, about 90 a frame |
| Ports, first bytes and watch counts of the frames with data | 11 | Seven small tables, which the frames push out of the cache |
| The fifth of frames that the thinner takes, with their tails | 30 | Branches, and one place in memory each |
| Writing records | 19 | 125 instructions: each record's place depends on the one before in its slice |
| Ties, and prefetching the table of tuples | 4 | |

The writer would shrink only with another format, in which a slice lists its tuples apart and records have fixed widths. That costs journal bytes, or a packing pass, and a fourth
reader for stored slices. It was not built.
