# Checkpoints that are even, and in layers

## The problem
Control called a round of checkpoints every 30 s, and the shards went through it in at most half that time, in messages of 8 MiB. On a disk with twice the
speed that the journal needs, a third of the alerts in a round were over 1 s late. Checkpoints and snapshots were 44% of the keepers' writes.

With the [store's images](store-cells.md) at about a byte a packet, nearly all of that share is the workers'. After 360 s of the carrier's mix at 1 Mpps they saved
355 MB, or 12 bytes a packet beside the journal's 13.5. Flows were about 130 MB of it. The history was about 200, and is written once and kept for 11 minutes.

## Even
Each node now has a dial that goes round once in a period, and each shard a place on it. Control only says how much journal makes a lap, and still calls for all
checkpoints at once when the disks are full. A checkpoint goes in pieces of 1 MiB, spread over the time until the next shard's turn.

The disk below is a model with one queue of 28 MB/s, of which the journal takes 15. Each line is one run of 110 s.

| | Machine | Alerts over 1 s | Slowest |
|---|---|---|---|
| Rounds | Quiet | 39% in a round | 2.2 s |
| The dial, with a shard's pieces back to back | Busy | 6% | 2.3 s |
| No checkpoints at all | Busy | 25% | 6.5 s |
| The dial, with pieces spread | Quiet | 0% | 1.02 s; median 0.49 |

The busy machine's runs say nothing, so what spreading the pieces gains by itself is not known. The first model hooked `pwrite64`, and no longer saw the journal
once that used `pwritev`. The one above charges a thread's bytes at its sync.

A lap first followed the latest size of the checkpoints. Growing state then slowed the dial, and a new leader of control, which knew no size, sent it round at once.
A lap now keeps its length. A simulated run of elections still had checkpoints 10.6 s old against a limit of 10: rounds had passed only because each new leader called
one. The journal now grows by three times the stored checkpoints, not four, which with layers is more than four times what is written.

## Layers
| Option | Verdict |
|---|---|
| Deltas of all tables | Not built. A flow lives 80 s on average, so about half are new at each checkpoint. They would need tombstones, and loading would read each several times. On paper that costs a recovery as much as a doubled period, which saves as much. |
| Shorter records, or compression | Not built. About 20% on paper, and compression costs the workers what it saves the keepers. |
| **Layers of the history** | Chosen. It is never deleted from, so one bit for an entry does it, and loading the layers costs what loading the table did. |
| A period of 60 s | Not chosen: see below. |

A checkpoint is its layers and then the rest, so it keeps the first pieces of the one before. The vault relabels those, and loading is as it was. A vault that lacks the
base refuses, and the node sends the whole. That decision depends on earlier entries, so a vault's snapshot now lists its pieces. Every fourth checkpoint starts anew,
because the vault's log goes back to the oldest layer.

These are at 1 Mpps on the quiet machine, one run each. The frozen worker node is one of two, with two threads each. Shares are what the journal and the reports leave.

| | Age | A keeper's writes, in bytes a packet | Checkpoints and images | A frozen worker node |
|---|---|---|---|---|
| 5a64161 | 105 s | 24.0 | | 3.9 s\*, 6.2 s |
| 30 s, no layers | 105 s | 22.7 | | 3.4 s\* |
| 30 s, layers | 105 s | 21.6 | | 6.8 s, 5.0 s |
| The same, with layers sent apart | 105 s | | | 4.9 s |
| 30 s, layers | 215 s | 23.0 | about 37% | 7.5 s |
| **The same, with layers sent apart and twice the images** | 305 s | 24.5 | about 41% | 7.8 s |
| 60 s, no layers, one source, pieces of 4 MiB | 377 s | 20.4 | about 27% | 6.3 s |

\* Just after another cluster had freed its memory. I first took the difference for a cost of layers. A load does read whole entries, old rests included, so layers now travel
apart, but that gained nothing measurable.

**Both floors, 25% and 3 s, are missed.** Layers save about 3 bytes a packet at 305 s, on paper. A period of 60 s should meet the first floor. It stays at 30 s, because a doubled
replay brings a busier pool near the limit of 15 s, and that was not tested.

A frozen node is found out after 1.5 s. In a profile the survivor then took 2.5 s to load, on one thread and one answer after another, and 1.5 s to replay. Over a third of the
time of that thread and of the keeper went to zeroing fresh pages. So loading binds, not the period: it [now runs on all threads](loading-on-all-threads.md), with the next answer on its way.

## Searches
256 searches made new alerts up to 2 s late, because the alert log gave each a step before it took the next offer. A turn now serves the oldest reader, and then the
shortest for one step's work. The median alert went from 0.10 s to 0.14 s during the searches, and the slowest took 0.31 s.
