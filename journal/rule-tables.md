Replaced by [flat rule state](flat-rule-state.md).

# How rule tables are stored

## The problem
One spoofed SYN makes an entry in five tables, four of them in the store. The goals were 150 bytes for
such a source, 400 ns for a failed attempt, a million updates a second on one key, and no long pause.
All figures are from `examples/speed.rs` in `crates/rules`: 4 million failed attempts through the
built-in rules, on a shared AMD EPYC virtual machine whose load average was between 8 and 140.

## Entries
A key with one item is 24 bytes: its time, and 14 bytes that hold the encoded key and item. Entries
lie densely in chunks, behind a sparse index, so empty slots cost 8 bytes and a sweep can stop and
go on anywhere. A second item turns the entry into a log with its own index, in which a member that is
seen again moves to the back; every operation is constant time at any threshold.

## The index
| one-off IPv4 sources | unsliced ns | store ns | store bytes | slowest 10,000 events | load of 16M entries |
|---|---|---|---|---|---|
| `hashbrown` of 4-byte positions, two runs | 2,462, 2,334 | 2,044, 1,886 | 138 | 370, 363 ms | 4 s, 2 s |
| own index with prefetch, alternating with those | 917, 981 | 838, 865 | 149 | 85, 125 ms | 1 s, 0.5 s |

I expected the interpreter to be the cost, and 4-byte positions to be the clear choice. The profile
said otherwise: 18% went to hashing entries again whenever the index grew, each a cache miss, and most
of the rest to waiting for one table after another. So:

- The index keeps 32 bits of the hash beside each position, with linear probing. A look-up waits for
  one cache line, and growing touches no entry.
- The compiler writes a second, short program for each handler that only prefetches. When tables are
  large, it runs for all of an event's handlers first. Three later alternating runs, on a busier
  machine, gave 1,385, 1,387 and 1,197 ns in the store without it, and 1,014, 978 and 1,115 with it.

The new index at first made one scanner *slower* in the store: 602 and 664 ns against about 380. A
full set removes a member for each that it adds, and closing a hole in a table that is 85% full took
16% of the run. The index inside a set now grows at 40%, and the figure is 364-391 ns.

## Where it stands
| goal | result |
|---|---|
| 150 bytes a source | 149 in the store, and 37 more on the worker. IPv6 takes 309 and 77 |
| a million updates a second on one key | 2.6 million |
| 400 ns a failed attempt | missed: 530 ns for one scanner, 920-1,250 ns in a flood, and 4,000 ns with 10,000 busy scanners |

In a flood, a quarter of the time is the kernel clearing new pages, and much of the rest is waiting
for the index. With many busy keys an update follows several pointers in each of four tables, and
prefetching reaches only the first. Prefetching across a batch of updates would hide the others. It
was not tried, because on the generator's default mix rules are about 5% of the samples of
`seine detect -r gen:`, generator included.

## Expiry
Every operation discounts what has left the window, so sweeping only frees memory and can be as lazy
as it likes. It goes round a table eight times a window, a bounded share at a time. A timer for each
key would have cost as many bytes as the key.
