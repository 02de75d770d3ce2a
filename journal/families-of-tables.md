# Families of tables

## The problem
Rules were 75 to 92% of what shards and the store compute. A refused login made 114 accesses to about 80 tables, each with a log and an index of its own, for only 32 keys.
It left 2.5 KB of state, much of it records that had moved as they grew. In the store, each rule's part of an update ran alone, and encoded the same keys again.

## How it was measured
The events of `seed=77,rate=300k,seconds=20,carrier,alerts=3000,taps=4,cut` were recorded once. One thread then replayed them through 256 shards, 64 cells and the central tier, in rounds of 200 ms, with no flows.
The machine's load was between 60 and 200 on 32 cores, and one build's time varied by half between minutes. So builds were timed side by side, and instructions were counted with callgrind.
Every build gave the same hash of all alerts with their evidence, and of all final tallies.

## What was weighed
| Option | Verdict |
|---|---|
| Prove that two rules' tables are equal, and keep one | Not built. By reading, about 10 of the 80 are. The rules lower them in slightly different ways, and one ignore list would undo the proof. |
| One handler that keeps the books for all rules on logins | Not built, since verdicts would change in corners. |
| A mask of the entries that a record has | Not built. It needs a count of bits at each access, which plain x86-64 lacks, and a head that a flood cannot afford. |
| One log of amounts in each record, for all its scores | Not built. It saves about a quarter of the memory, by reckoning, but `lower` could walk all of it. |
| **One record for each key in a family, with only the stretch of words that it has needed** | Chosen |
| Machine code for plans | Not built. |

[Shared rows had lost before](flat-rule-state.md), because entries grew inside them. Here an entry has a fixed place of one to four words, which holds one short item or points to a block. So a record seldom moves, and
an access after the first is a comparison and a load. A family takes only tables that one kind of event fills, so a flood's record has one word.

A family's layout is saved with it. A load or a change of rules keeps a family as it lies if its tables stay, and otherwise moves its words to new records. That pause grows with the family, and was not timed.

## What each change gained
Instructions are those of the first 3 s, in billions. About 1.5 of each figure is the replay's own reading and sorting. Times are ns a packet over all 20 s, with checkpoints, images and their trials, in three rounds side by side.

| Build | Instructions | Times | State | Bytes in an update |
|---|---|---|---|---|
| faf34aa5 | 10.43 | 1,286, 1,345, 1,463 | 1,168 MiB | 59 |
| 1. Families. The parts of an update run as one plan, and its handlers share constants and what follows from the event alone. | 7.94 | 948, 993, 1,265 | 651 MiB | 59 |
| 2. A handler that reads values of under a second is written once more for their absence. A new record gets its sure words at once. | 7.57 | 945, 950, 1,218 | 646 MiB | 59 |
| 3. Addresses of a known family, long numbers and short texts are encoded without a loop or a call. Keys are built in place. | 7.14 | | 655 MiB | 59 |
| 4. A shard sends zeros for what the store will not read in that case of event, and does not compute it. | 6.84 | 820, 890, 1,080 | 655 MiB | 50 |

So the rules take about two thirds of their time on this mix, and a little over half of their memory. **The aim was 0.4 for the whole cluster, which this does not reach by itself.** No cluster was timed.

| Other traffic, in ns a packet | faf34aa5 | With all four | State in MiB, before and after |
|---|---|---|---|
| `rate=500k,seconds=40,carrier` | 190, 195, 208 | 167, 167, 170 | 169, 144 |
| SYNs of 500 named scanners | 1,948, 2,051, 2,060 | 1,478, 1,573, 1,664 | 75, 51 |
| SYNs of new sources | 787, 963, 1,022 | 828, 940, 952 | **102, 108** |
| The same, packed into rows | 1,716, 1,821, 1,850 | **1,975, 1,988, 2,189** | 34, 33 |

A lone SYN gains nothing, since its four keys all differ. Each of its records is two bytes longer than a brief one was. Packing then got a short way for an entry with one item, which gave 2,014, 2,117 and 2,394 beside 1,898, 2,049 and 2,055.
That is still about 6% slower than before. The aims of 800 ns for a lone SYN and 1,000 for a named scanner's, in a whole cluster, are missed: the rules alone take more.

State that faf34aa5 had saved after 5 s, packed and not, was loaded and gave the same alerts and tallies. `seine detect` gave the same alerts as faf34aa5 on two generated mixes, and on 236 of 237 small captures.
The other is a sweep in a tunnel, which a fix of flows now finds.

## Wrong guesses
- I expected families to cut the instructions to a quarter. By reckoning, a key took 60 to encode and an op 12. By count, a key takes about 150 to encode and hash, a look-up about 100, fetching ahead for it about 130, and a new record about 250.
- Step 4 first gained nothing. It left a field out only if no handler of the event needed it, and an earlier one might. Only the later ones matter.
- A port did not fit beside the time in one word, and a set of one port took a block. A test of a flood's memory caught that.

## What is left
The profile is flat again. Of about 5.3 billion instructions, the ops themselves take 0.9, encoding keys and queueing 1.2, items and sets 0.6, new records 0.5, fetching ahead 0.4, look-ups 0.35, updates 0.3 and writing plans 0.2.
Machine code for plans would remove most of the first two, and is the only large step that I see. Fresh pages take about a tenth of the time. Scores that rise together could share their blocks until they differ.
