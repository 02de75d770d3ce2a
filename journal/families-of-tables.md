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
