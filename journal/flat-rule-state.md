# Flat rule state, and one plan for an event
Its log for each table was replaced by [one for each family of tables](families-of-tables.md).

## The problem
With aged state, rules took about a third of what workers and keepers spent on the carrier mix. Tables were generic and boxed, each handler
encoded and hashed its own keys, and shards ran one event at a time. Twelve rules compiled by hand had been 4 to 8 times as fast.

All figures are from one thread that replays recorded events of `gen:seed=3,rate=1M,carrier` through 64 shards, 32 cells and the central tier,
in rounds of 200 ms. The machine's load average was between 17 and 90, which made plain code two to three times slower than when it is quiet.
So instructions were counted too, with callgrind, over the first 5 s. Those counts include writing the plans and growing the tables.

## What was tried
These rows have the generator's share of IPv6, and are of the first 60 s.

| Design | Instructions: an event; an update | ns: an event; an update | MB in the store |
|---|---|---|---|
| Before | 3,230; 4,860 | 882; 1,610 | 300 |
| 1. One row for a key, shared by all tables (ae1c281) | 3,320; 6,710 | 595; 1,460 | 176 |
| 2. A log for each table, and one plan for all handlers | 2,490; 4,530 | 466; 1,129 | 195 |
| 3. A plan for any form that comes twice, and a pen without checks (985ac02) | 2,360; 4,040 | | |
| 4. Truth values as bits of the case; a vector comparison left to the compiler | 2,270; 4,100 | | |
| 5. An inlined test for absent keys, with all else out of line (05103f4) | 2,185; 3,800 | | |

**Shared rows lost.** A row held a cell for each table, in segments that were copied when full. I expected fewer waits for memory to decide it.
But an event's keys mostly differ anyway: a miss has three rows for its six entries, and an answer five for five. Copying segments cost 870
instructions for each new row, and finding and resizing cells cost more than the look-ups that they saved. A look-up in a nearly empty table
also waited for memory like any other, and many rules with one key made a row too long to scan.

**What is shared now is the key.** It is encoded and hashed once for all rules. Each table appends records to a log of 16 KiB chunks, behind an index
of one cache line a bucket. A new key is one write at the tail. A chunk leaves the window whole, and its lanes in the index go stale by themselves, so
nothing is deleted. A key seen once takes 16 or 20 bytes, and about 9 in the index. An image is the chunks, less their spare room.

**Plans are written for cases.** Ports, protocols, families and flags choose a case, and all handlers are folded for it into one piece of code.
In the store, the bytes after an update's endpoints choose the plan, and are not decoded. A read runs only under the conditions of its uses, and a plan
learns which keys are worth fetching ahead. Updates kept their format, so old logs need no conversion.

Wrong guesses:
- I gave forms a plan only if all inputs were under 64. A peer's answer is worth 160, so most answers took the slow path.
- Inlining every step of an access made the evaluator hoist and spill about 50 instructions for each.
- The compiler turned a comparison of 16 tags into two vector comparisons and four scalar ones. It takes an intrinsic.
- Chunks of 1/32 of a log, in place of 1/8, were to keep more records brief. The store took 214 MB against 212.
- Asking for all likely records of a batch at once stalled for 6% of the rules' time in a running cluster. They are now fetched six ahead.
  Adding up a shard's memory in each round took 3.6%, and is now done once a second. Neither gain was measured by itself.

## Where it stands
Without IPv6, in the minute before 300 s. Three runs each, taking turns. Old and new raised the same 6,489 alerts.

| | ns an event | ns an update | MB: shards; store | Saved; loaded, in ms |
|---|---|---|---|---|
| Before | 1,225, 1,167, 953 | 2,561, 2,428, 1,951 | 135; 459 | 839-949; 390-505 |
| Now, with the same rules | 705, 578, 590 | 1,572, 1,274, 1,355 | 102; 274 | 157-186; 154-175 |
| Now, with [`forget`](floods-and-sums.md) | 544, 571, 463 | 1,153, 1,199, 1,027 | 102; 214 | 106-164; 91-139 |

Instructions fell from 2,830 to 1,860 an event, and from 4,480 to 3,260 an update. A live key takes 56 bytes over all tables, against about 95.
That is 32 to 42 for scores, and up to 196 for sets, since one that grows leaves its old record behind until the chunk expires.

One run each of `examples/speed.rs`, in ns for a failed attempt on a shard and in the store:

| | Before | Now |
|---|---|---|
| One-off sources | 1,176; 2,097 | 670; 1,202 |
| One scanner | 1,027; 1,146 | 561; **1,354** |
| 10,000 busy scanners | 864; 6,782 | 565; 4,341 |
| 1,000 rules, one for each port | 189; 1,038 | **450; 2,085** |

The last row is worse. I think that its 1,000 plans, each scattered over a dozen cache lines, are the cause, but did not confirm it.

The old evaluator and the new gave equal alerts for 15,000 sets of random rules, also when the old one's state was loaded and split halfway. With busy
sums joined, 2 of 3,000 differed, and none with that turned off. The tests now hold the evaluator to `run/plain.rs`, which reads the graphs directly.

Two bugs came from sharing code between handlers. Joining parts that are always sent let a chained rule's part overtake another, which the random
rules found. And a handler of alerts could get an event's equal plan, with keys that were never encoded for it, which I found by reading.

## The remaining cycles
The limit is about 80 ns an update, so this is not near it. Of the 3,800 instructions at step 5, about 600 choose the plan and queue it, 590 encode
and hash keys, 620 dispatch ops and test buckets, 500 read and write records, 450 serve the one update in seven that has a text or no form, and
260 rebuild indexes while tables grow. None stands out, and most is the price of interpreting, which only machine code would remove.
An unanswered query with a long name takes 1.4 KB, down from 2.7, because four tables each keep the name.
A third to nine tenths of all updates change nothing. Not sending them is the largest gain left, and needs the store to tell shards which keys have a score.
