# Typed rows for the keys of a flood

## The problem
A forged SYN left five entries for a minute: one in its pair's history, a score of `port_scan` on the shard, and three scores in the store. With their indexes
they took 160 bytes, so 10 Mpps filled a carrier's store in half a minute. The aim was 32 bytes, with every count exact.

Each entry must keep a time in nanoseconds, which is 36 bits, and the part of its address that its place does not tell. That is about 7 bytes, so five separate
entries cannot meet the aim however well they are packed. Some must share their time.

## Options
All but the last were weighed on paper, for 100,000 keys in a shard or cell.

| Option | Bytes a source | Why not |
|---|---|---|
| Encode each record against the first of its chunk | 70 | The index stays, at 4 bytes an entry at best. |
| One sorted run for each table, in packed columns | 50 | A merge rewrites it about 16 times, a look-up needs a filter, and one honest key widens its whole block. |
| A hash table of 8-byte slots for each shape of key | 65 to 75 | A third of the sources come from a /24 that was seen before, and its two amounts fit no slot. |
| Park the update, and apply it only if its key comes again | 28 | It must be known to raise nothing and to read nothing. Every save, split and change of rules would have to replay it. |
| Spill cold keys to disk | | Each new source is looked up in six tables, so a filter and an index stay in memory, at about half of what a row takes. Workers have no disk, and a keeper's carries the journals. |
| **Learn what a table's new keys share, and give one event's entries one row** | 26 | Chosen. |

[Shared rows had lost before](flat-rule-state.md), as the only layout, since growing and finding cells cost more than they saved. Here the log stays the only place in which a key changes. A table hands
keys over once it has grown by half, and takes one back before any use. So no operation was written twice, and any table whose key begins with an address takes part,
with up to four items. The types are learned from 64 keys, and no rule or port is named anywhere.

## Figures
One shard and one cell at 1,600 SYNs a second, from `crates/detect/tests/floods.rs`. The peak counts the flows and timers of the last 6 s, and rows that wait for their sweep.

| Forged SYNs | Bytes a source that last its minute | At the peak |
|---|---|---|
| At one victim | 26 | 37 |
| The same, with a third from known subnets | 27 | 41 |
| At a /16 | 30 | 42 |
| At any port | 44 | 57 |
| From one /64 | 41 | 59 |

A standby holds the store's 10 bytes once more.

On real processes, 100,000 forged SYNs a second from a pipe, with 64 shards and two partitions. One run each of a debug build, on four cores of a machine at a load of 100.

| Build | State after 83 to 86 s: workers; store | CPU seconds: workers; keepers |
|---|---|---|
| Before | 374; 652 MiB | 22; 28 |
| The first version of rows | 143; 64 MiB | 50; 182 |

That is 36 bytes for each source of the last minute, against 179.

## The price
The first version made `seine detect` take 2.5 times the CPU under that flood. I did not trace the keepers' larger factor. All three had built the state, so their leaders had probably changed.
Sweeping pages in place, and reading a stem's rows once for all tables, left rows with about half of a profile of the test above, mostly in waits for memory. The cluster was not timed again.

| What went wrong | What was done |
|---|---|
| A cluster with memory to spare lacked the CPU for a flood that it used to inspect. | Beside a live or paced source, and in `seine detect`, each table begins at a fullness of its own, from 12% to 50%. A file at full speed was always packed, since it can fill the memory before control's figures show it. [Both now wait longer](machine-code-for-plans.md#packing). |
| Under a flood at a /16, each row grew as a second table joined it, and its page was written anew. | A row grows in place. The gain was not measured by itself. |
| A history was packed in the order of its hashes. What full stems left behind then crowded one end of the new table, and the shard hung. | It is packed in the order of its deadlines. |
| After a flood's end, its rows took a whole lap of 8 s to go. | A sweep goes on while it frees a quarter of what it meets. |

Keys that begin with a text, and those beyond 48 rows of one host, stay in the log at their old price.

## Crowded subnets
All of the above had under one source in each /24. At 10 Mpps there are 36 to 256, and on real machines each partition's leader fell silent as it began to pack. A look-up decoded all 48 rows of its /24,
further keys were tried again at each packing, and a table was packed in one pause.

| Weighed | Verdict |
|---|---|
| A faster scan of a stem's rows | It leaves up to four fifths of the keys unpacked. |
| Find every row by its host | A sparse flood's host and subnet would no longer share a row, which costs about 8 bytes a source. |
| **Eight rows by their /24, and the rest by their host, on a second shelf** | Chosen. A sparse flood never uses the second. |

A sweep now packs 8,192 records, and three more for each new one. Both changes were timed together, on one partition's share of that flood: 227,000 SYNs a second for 18 s from 12 million addresses.
In one run each, the keepers took 12 s of CPU instead of 18, and the lag reached 0.11 s instead of 0.38 s.

A crowded subnet also has the sets and counters of `subnet_scan`, which are too long for rows. So the store takes 50 bytes a packet with 40 packets from each /24, and 29 with 156.
