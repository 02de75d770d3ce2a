# The release build
The README's first command built for 143 s on 32 idle cores, and the aim was 120 with no cost in packets a second.

**Method.** No idle machine was free. So a wrapper of `rustc` noted the CPU time of each crate and of its threads, in builds with `-j 8` at a load of 100 to 500, and the critical path was added up from those and `--timings`.
The same crate's CPU time differed by half between two such builds, so the second column below is scaled by the four crates whose settings and sources did not change.

## Where the time went
The build takes about 1,900 s of CPU, so 32 cores need a minute at least. A chain of front ends, which one core runs, comes first: `protocols`, `rules`, `detect`, `message` and `stored` end at about 50 s.
Each crate above those then optimised as one unit. The program waits for the last of them, and then takes 14 s on one thread and about 30 s for ThinLTO, whose longest module takes 24 s.

| Crate | CPU as one unit, s | In 16 units | Its longest thread |
|---|---|---|---|
| `spool` | 63 | 24 | 8 |
| `playback` | 41 | 15 | 5 |
| `tap` | 38 | 15 | 4 |
| `store` | 30 | 15 | 3 |
| `worker` | 30 | 14 | 3 |
| `node` | 26 | 12 | 4 |

`spool` was the critical path, for the frozen shapes of its six formats. These crates now have 16 units, and those that never see a packet are optimised for size.
The libraries should then end at about 70 s where they ended at 110, with `control` last. By those sums the build takes about 110 s. On an idle machine it then [took 103 s](timing-0.7.0.md#the-build).

## What it costs a packet
Both builds are of de3dec0c. These are instructions, since time could not be compared.

| | Before | After |
|---|---|---|
| `detect`, a frame of each [budget's](../testing/budget/README.md) trace | 1,783; 3,188; 7,179 | 1,783; 3,175; 7,162 |
| Ingress | 1,419; 1,551; 1,991 | 1,392; 1,497; 1,990 |
| A worker node, millions for 718,000 frames of a carrier's mix, two runs | 3,588; 3,950 | 3,676; 3,699 |
| A keeper | 1,259; 2,249 | 1,390; 1,390 |

Under Valgrind a node's chores grow with the run's length, so the last two rows only rule out a large change. The worker's own functions and those of `flow`, `protocols` and `batch` were within 3%. A live tap's ingress was not counted.

## Not done
- `flow`, `rules` and the crates below them stay one unit each. They end before `control` does.
- A fifth of the program's 42 MB of code is serde's, and 2 MB of that are 660 copies of one function of MessagePack's reader, by which old formats are converted. Another way to convert them would put stored data at risk.
- If `seine` were a library with a tiny program, its front end could start before the other crates end. That would save about 8 s.
