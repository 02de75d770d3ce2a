The evaluator and tables described here were replaced by [flat rule state](flat-rule-state.md).

# What a store update costs

## The problem

An update cost 800-950 ns on each of three replicas, and more in a flood. The aim was half. **That was missed:** applying
one takes 30-45% less, a partition's whole thread 20-40% less, and one hot key gains little.

The default mix sends 0.005 updates a packet. Each has 2.25 parts and makes 3.1 table accesses, of which 1.9 start an
entry. Callgrind counted 6,160 instructions in one, with no hot spot. It was decoded, interpreted, encoded and hashed twice,
once only to prefetch, and each key was sought in the index up to three times.

Figures are from 10 cores of a busy AMD EPYC virtual machine, where one binary varies twofold between minutes. Only figures
in one row compare. *Replays* fed the recorded updates of 256 shards through the backlog and one partition, old and new side
by side, and took each round's best of five. A *cold* one emptied the cache between rounds, as a pause of 200 ms does.

## Kept

| Change | Instructions | Replay, ns an update |
|---|---|---|
| Each part gets a frame of registers. What needs no table runs once, for a whole batch, and leaves encoded keys for the rest. A threshold is one op. | 5,570 | flood 764-984 to 514-675 |
| An index bucket is a cache line, searched as one word. Heads are read without `postcard`. | 4,830 | with the first, cold 743-807 to 544-671 |
| Keys are fetched in waves while later updates are read, in batches of 256 | 4,910 | batches alone: 0-8% less |
| Long numbers are read as one word; growth counts its slots; inlining | 4,510 | cold 586 to 534 |
| A sweep fetches the bodies of what it moves | 4,450 | 200 s of the mix, 550 to 531, which is near the noise |
| A set's chain and short log are fetched too | 4,530 | 10,000 scanners, 2,070-2,230 to 940-1,230 with all the above |
| Tables of any size are prefetched | 4,490 | 1,000 small tables, 865-1,110 to 365-590 |

An update that is malformed is now left out whole. Before, its sound parts were applied.

## Wrong guesses

- **Doing everything once would halve the instructions.** It saved a tenth. Frames and queues cost nearly what the second
  pass had. What remains is 1,600 to read and interpret, 1,400 to hash, fetch and access, 600 to merge, and 400 to grow and
  sweep. Most of the gain in time is from waiting less for memory.
- **The compiler would vectorise eight comparisons of tags.** It shuffled them apart again, and a search took 137
  instructions. The low bytes in one `u64` need no `unsafe`.
- **Small tables stay in the cache.** In a cold round, half the time of all accesses was one load from unprefetched indexes.
  [Earlier](keeper-cpu.md), prefetching them cost what it hid, because it ran the handler again.
- **A hot key would not miss its short cut.** Without it one scanner went from 285 to 340 ns. The last entry found is tried
  first again, and a claim reuses the key of the addition before it.

## Not built

- **Leaving quiet keys unapplied** until their /24 has enough updates to reach a threshold. It would avoid most of a
  flood's work. But a snapshot must then hold raw updates, which is a new format, or apply them all.
- **One entry for tables with the same key** would save one access in four for a failed attempt. Tables are saved and
  carried across a change of rules one by one.
- **Several threads for a large round** would raise a flood's ceiling and lower no cost. More partitions do that already.
- **Batches on workers.** A shard runs one event at a time, between packets, and its cost did not measurably change.

In a flood, a quarter of a partition's time is the kernel clearing fresh pages, and another quarter is prefetching, where
the prefetch instructions themselves stall, probably on page walks. Both follow the bytes of state.

## Result

Three runs each.

| | Before | After |
|---|---|---|
| Replay of the default mix, cold, ns an update | 824-850 | 476-552 |
| The same over 200 s, warm, with expiry | 842-967 | 587-627 |
| Replay of a flood | 845-1,058 | 508-591 |
| Replay of one scanner | 339-356 | 332-409 |
| `examples/speed.rs`, store: 10,000 scanners | 2,305-3,131 | 1,259-1,482 |
| The same, one scanner | 246-262 | 264-281 |
| `seine bench` at 2 Mpps, both at once and profiled: partitions, ns a packet | 27-31 | 22-24 |
| The same, all keepers | 82-92 | 76-85 |
| `flood=1M` at full speed, alternating: keepers | 1,839-2,723 | 1,338-1,634 |
| The same, Mpps | 0.8-1.7 | 1.8-2.3 |
| `scan=1M` at full speed: keepers | 454-560 | 441-482 |
| The same, Mpps | 3.9-6.3 | 2.8-6.1 |

Old and new gave the same alerts, updates and saved state for 6,000 random rule sets. `seine detect` printed the same bytes for
four generated traces and 44 public captures, each with two settings of the thresholds.
